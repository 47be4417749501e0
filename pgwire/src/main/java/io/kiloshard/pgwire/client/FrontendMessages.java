package io.kiloshard.pgwire.client;

import static io.kiloshard.pgwire.MessageFraming.CANCEL_REQUEST_CODE;
import static io.kiloshard.pgwire.MessageFraming.PROTOCOL_VERSION;
import static io.kiloshard.pgwire.MessageFraming.TLS_REQUEST_CODE;
import static io.kiloshard.pgwire.MessageFraming.beginMessage;
import static io.kiloshard.pgwire.MessageFraming.endMessage;
import static io.kiloshard.pgwire.MessageFraming.writeString;

import io.kiloshard.core.shard.Parameters;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends the messages that a client sends to a PostgreSQL server. */
public final class FrontendMessages {
  private FrontendMessages() {}

  public static void writeQuery(ByteBuf output, String sql) {
    int start = beginMessage(output, 'Q');
    endMessage(writeString(output, sql), start);
  }

  public static void writeParse(
      ByteBuf output, String statementName, String sql, int[] parameterTypes) {
    int start = beginMessage(output, 'P');
    writeString(writeString(output, statementName), sql).writeShort(parameterTypes.length);
    for (int type : parameterTypes) {
      output.writeInt(type);
    }
    endMessage(output, start);
  }

  public static void writeBind(
      ByteBuf output, String portalName, String statementName, Parameters parameters) {
    int start = beginMessage(output, 'B');
    writeString(writeString(output, portalName), statementName);
    parameters.writeTo(output);
    endMessage(output, start);
  }

  public static void writeDescribeStatement(ByteBuf output, String statementName) {
    writeTargetMessage(output, 'D', 'S', statementName);
  }

  public static void writeDescribePortal(ByteBuf output, String portalName) {
    writeTargetMessage(output, 'D', 'P', portalName);
  }

  /** A {@code rowLimit} of 0 asks for all rows. */
  public static void writeExecute(ByteBuf output, String portalName, int rowLimit) {
    int start = beginMessage(output, 'E');
    endMessage(writeString(output, portalName).writeInt(rowLimit), start);
  }

  public static void writeCloseStatement(ByteBuf output, String statementName) {
    writeTargetMessage(output, 'C', 'S', statementName);
  }

  public static void writeClosePortal(ByteBuf output, String portalName) {
    writeTargetMessage(output, 'C', 'P', portalName);
  }

  public static void writeCopyData(ByteBuf output, byte[] data) {
    int start = beginMessage(output, 'd');
    endMessage(output.writeBytes(data), start);
  }

  public static void writeCopyDone(ByteBuf output) {
    endMessage(output, beginMessage(output, 'c'));
  }

  public static void writeFlush(ByteBuf output) {
    endMessage(output, beginMessage(output, 'H'));
  }

  public static void writeSync(ByteBuf output) {
    endMessage(output, beginMessage(output, 'S'));
  }

  static ByteBuf encodeTlsRequest() {
    return Unpooled.copyInt(8, TLS_REQUEST_CODE);
  }

  static ByteBuf encodeCancelRequest(int pid, int secretKey) {
    return Unpooled.copyInt(16, CANCEL_REQUEST_CODE, pid, secretKey);
  }

  static ByteBuf encodeStartup(Map<String, String> parameters) {
    ByteBuf output = Unpooled.buffer().writeInt(0).writeInt(PROTOCOL_VERSION);
    parameters.forEach((name, value) -> writeString(writeString(output, name), value));
    endMessage(output.writeByte(0), 0);
    return output;
  }

  static ByteBuf encodePassword(String response) {
    ByteBuf output = Unpooled.buffer();
    int start = beginMessage(output, 'p');
    endMessage(writeString(output, response), start);
    return output;
  }

  /** Encodes the initial response if {@code mechanism} is given, and a later one otherwise. */
  static ByteBuf encodeSaslResponse(@Nullable String mechanism, String response) {
    ByteBuf output = Unpooled.buffer();
    int start = beginMessage(output, 'p');
    if (mechanism != null) {
      writeString(output, mechanism).writeInt(response.length());
    }
    ByteBufUtil.writeAscii(output, response);
    endMessage(output, start);
    return output;
  }

  private static void writeTargetMessage(ByteBuf output, char type, char targetKind, String name) {
    int start = beginMessage(output, type);
    endMessage(writeString(output.writeByte(targetKind), name), start);
  }
}
