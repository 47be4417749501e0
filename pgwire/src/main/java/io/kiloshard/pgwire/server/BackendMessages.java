package io.kiloshard.pgwire.server;

import static io.kiloshard.pgwire.MessageFraming.PROTOCOL_VERSION;
import static io.kiloshard.pgwire.MessageFraming.beginMessage;
import static io.kiloshard.pgwire.MessageFraming.endMessage;
import static io.kiloshard.pgwire.MessageFraming.writeString;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.ScramKeys;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;

/** Encodes the messages that a PostgreSQL server sends. Each method appends one whole message. */
public final class BackendMessages {
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;

  private BackendMessages() {}

  public static void writeAuthenticationOk(ByteBuf output) {
    writeAuthentication(output, AUTHENTICATION_OK, "");
  }

  public static void writeAuthenticationSasl(ByteBuf output) {
    writeAuthentication(output, AUTHENTICATION_SASL, ScramKeys.MECHANISM + "\0\0");
  }

  public static void writeAuthenticationSaslContinue(ByteBuf output, String data) {
    writeAuthentication(output, AUTHENTICATION_SASL_CONTINUE, data);
  }

  public static void writeAuthenticationSaslFinal(ByteBuf output, String data) {
    writeAuthentication(output, AUTHENTICATION_SASL_FINAL, data);
  }

  /** Announces protocol 3.0 without any of {@code options}. */
  public static void writeNegotiateProtocolVersion(ByteBuf output, List<String> options) {
    int lengthIndex = beginMessage(output, 'v');
    output.writeInt(PROTOCOL_VERSION).writeInt(options.size());
    options.forEach(option -> writeString(output, option));
    endMessage(output, lengthIndex);
  }

  public static void writeParameterStatus(ByteBuf output, String name, String value) {
    int lengthIndex = beginMessage(output, 'S');
    writeString(output, name);
    writeString(output, value);
    endMessage(output, lengthIndex);
  }

  public static void writeNotificationResponse(
      ByteBuf output, int processId, String channel, String payload) {
    int lengthIndex = beginMessage(output, 'A');
    output.writeInt(processId);
    writeString(output, channel);
    writeString(output, payload);
    endMessage(output, lengthIndex);
  }

  public static void writeBackendKeyData(ByteBuf output, int processId, int secretKey) {
    output.writeByte('K').writeInt(3 * Integer.BYTES).writeInt(processId).writeInt(secretKey);
  }

  public static void writeReadyForQuery(ByteBuf output, char status) {
    output.writeByte('Z').writeInt(Integer.BYTES + 1).writeByte(status);
  }

  public static void writeParseComplete(ByteBuf output) {
    writeEmptyMessage(output, '1');
  }

  public static void writeBindComplete(ByteBuf output) {
    writeEmptyMessage(output, '2');
  }

  public static void writeCloseComplete(ByteBuf output) {
    writeEmptyMessage(output, '3');
  }

  public static void writeNoData(ByteBuf output) {
    writeEmptyMessage(output, 'n');
  }

  public static void writePortalSuspended(ByteBuf output) {
    writeEmptyMessage(output, 's');
  }

  public static void writeEmptyQueryResponse(ByteBuf output) {
    writeEmptyMessage(output, 'I');
  }

  public static void writeCopyDone(ByteBuf output) {
    writeEmptyMessage(output, 'c');
  }

  public static void writeCommandComplete(ByteBuf output, String commandTag) {
    int lengthIndex = beginMessage(output, 'C');
    writeString(output, commandTag);
    endMessage(output, lengthIndex);
  }

  public static void writeParameterDescription(ByteBuf output, int[] types) {
    int lengthIndex = beginMessage(output, 't');
    output.writeShort(types.length);
    Arrays.stream(types).forEach(output::writeInt);
    endMessage(output, lengthIndex);
  }

  public static void writeRowDescription(
      ByteBuf output, List<Description.Field> fields, Parameters parameters) {
    int lengthIndex = beginMessage(output, 'T');
    output.writeShort(fields.size());
    for (int index = 0; index < fields.size(); index++) {
      Description.Field field = fields.get(index);
      writeString(output, field.name());
      output.writeInt(field.tableOid()).writeShort(field.columnNumber()).writeInt(field.typeOid());
      output.writeShort(field.typeLength()).writeInt(field.typeModifier());
      output.writeShort(parameters.getResultFormat(index));
    }
    endMessage(output, lengthIndex);
  }

  public static void writeCopyInResponse(ByteBuf output, boolean isBinary, int columnCount) {
    writeCopyResponse(output, 'G', isBinary ? 1 : 0, columnCount);
  }

  public static void writeCopyOutResponse(ByteBuf output, boolean isBinary, int columnCount) {
    writeCopyResponse(output, 'H', isBinary ? 1 : 0, columnCount);
  }

  public static void writeCopyBothResponse(ByteBuf output) {
    writeCopyResponse(output, 'W', 0, 0);
  }

  public static void writeErrorResponse(ByteBuf output, SqlException error) {
    writeFields(output, 'E', error);
  }

  public static void writeNoticeResponse(ByteBuf output, SqlException notice) {
    writeFields(output, 'N', notice);
  }

  private static void writeFields(ByteBuf output, char type, SqlException error) {
    int lengthIndex = beginMessage(output, type);
    error
        .getFields()
        .forEach(
            (fieldType, value) ->
                writeString(output.writeByte(fieldType), value.replace('\0', '?')));
    endMessage(output.writeByte(0), lengthIndex);
  }

  private static void writeCopyResponse(ByteBuf output, char type, int format, int columnCount) {
    int lengthIndex = beginMessage(output, type);
    output.writeByte(format).writeShort(columnCount);
    for (int index = 0; index < columnCount; index++) {
      output.writeShort(format);
    }
    endMessage(output, lengthIndex);
  }

  private static void writeAuthentication(ByteBuf output, int code, String data) {
    int lengthIndex = beginMessage(output, 'R');
    output.writeInt(code).writeCharSequence(data, UTF_8);
    endMessage(output, lengthIndex);
  }

  private static void writeEmptyMessage(ByteBuf output, char type) {
    output.writeByte(type).writeInt(Integer.BYTES);
  }
}
