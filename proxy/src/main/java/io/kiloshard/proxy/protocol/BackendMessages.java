package io.kiloshard.proxy.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.List;

/** Encodes the messages that a PostgreSQL server sends. Each method appends one whole message. */
final class BackendMessages {
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;

  private BackendMessages() {}

  static void writeAuthenticationOk(ByteBuf output) {
    writeAuthentication(output, AUTHENTICATION_OK, "");
  }

  static void writeAuthenticationSasl(ByteBuf output) {
    writeAuthentication(output, AUTHENTICATION_SASL, "SCRAM-SHA-256\0\0");
  }

  static void writeAuthenticationSaslContinue(ByteBuf output, String data) {
    writeAuthentication(output, AUTHENTICATION_SASL_CONTINUE, data);
  }

  static void writeAuthenticationSaslFinal(ByteBuf output, String data) {
    writeAuthentication(output, AUTHENTICATION_SASL_FINAL, data);
  }

  /** Announces protocol 3.0 without any of {@code options}. */
  static void writeNegotiateProtocolVersion(ByteBuf output, List<String> options) {
    int lengthIndex = startMessage(output, 'v');
    output.writeInt(3 << 16).writeInt(options.size());
    options.forEach(option -> writeString(output, option));
    finishMessage(output, lengthIndex);
  }

  static void writeParameterStatus(ByteBuf output, String name, String value) {
    int lengthIndex = startMessage(output, 'S');
    writeString(output, name);
    writeString(output, value);
    finishMessage(output, lengthIndex);
  }

  static void writeBackendKeyData(ByteBuf output, int processId, int secretKey) {
    output.writeByte('K').writeInt(3 * Integer.BYTES).writeInt(processId).writeInt(secretKey);
  }

  static void writeReadyForQuery(ByteBuf output, char status) {
    output.writeByte('Z').writeInt(Integer.BYTES + 1).writeByte(status);
  }

  static void writeParseComplete(ByteBuf output) {
    writeEmptyMessage(output, '1');
  }

  static void writeBindComplete(ByteBuf output) {
    writeEmptyMessage(output, '2');
  }

  static void writeCloseComplete(ByteBuf output) {
    writeEmptyMessage(output, '3');
  }

  static void writeNoData(ByteBuf output) {
    writeEmptyMessage(output, 'n');
  }

  static void writePortalSuspended(ByteBuf output) {
    writeEmptyMessage(output, 's');
  }

  static void writeEmptyQueryResponse(ByteBuf output) {
    writeEmptyMessage(output, 'I');
  }

  static void writeCopyDone(ByteBuf output) {
    writeEmptyMessage(output, 'c');
  }

  static void writeCommandComplete(ByteBuf output, String commandTag) {
    int lengthIndex = startMessage(output, 'C');
    writeString(output, commandTag);
    finishMessage(output, lengthIndex);
  }

  static void writeParameterDescription(ByteBuf output, int[] types) {
    int lengthIndex = startMessage(output, 't');
    output.writeShort(types.length);
    Arrays.stream(types).forEach(output::writeInt);
    finishMessage(output, lengthIndex);
  }

  static void writeRowDescription(
      ByteBuf output, List<Description.Field> fields, Parameters parameters) {
    int lengthIndex = startMessage(output, 'T');
    output.writeShort(fields.size());
    for (int index = 0; index < fields.size(); index++) {
      Description.Field field = fields.get(index);
      writeString(output, field.name());
      output.writeInt(field.tableOid()).writeShort(field.columnNumber()).writeInt(field.typeOid());
      output.writeShort(field.typeLength()).writeInt(field.typeModifier());
      output.writeShort(parameters.getResultFormat(index));
    }
    finishMessage(output, lengthIndex);
  }

  static void writeCopyInResponse(ByteBuf output, boolean isBinary, int columnCount) {
    writeCopyResponse(output, 'G', isBinary ? 1 : 0, columnCount);
  }

  static void writeCopyOutResponse(ByteBuf output, boolean isBinary, int columnCount) {
    writeCopyResponse(output, 'H', isBinary ? 1 : 0, columnCount);
  }

  static void writeErrorResponse(ByteBuf output, SqlException error) {
    writeFields(output, 'E', error);
  }

  static void writeNoticeResponse(ByteBuf output, SqlException notice) {
    writeFields(output, 'N', notice);
  }

  private static void writeFields(ByteBuf output, char type, SqlException error) {
    int lengthIndex = startMessage(output, type);
    error
        .getFields()
        .forEach(
            (fieldType, value) ->
                writeString(output.writeByte(fieldType), value.replace('\0', '?')));
    finishMessage(output.writeByte(0), lengthIndex);
  }

  private static void writeCopyResponse(ByteBuf output, char type, int format, int columnCount) {
    int lengthIndex = startMessage(output, type);
    output.writeByte(format).writeShort(columnCount);
    for (int index = 0; index < columnCount; index++) {
      output.writeShort(format);
    }
    finishMessage(output, lengthIndex);
  }

  private static void writeAuthentication(ByteBuf output, int code, String data) {
    int lengthIndex = startMessage(output, 'R');
    output.writeInt(code).writeCharSequence(data, UTF_8);
    finishMessage(output, lengthIndex);
  }

  private static void writeEmptyMessage(ByteBuf output, char type) {
    output.writeByte(type).writeInt(Integer.BYTES);
  }

  /** Returns the index of the length field, for {@link #finishMessage}. */
  private static int startMessage(ByteBuf output, char type) {
    writeEmptyMessage(output, type);
    return output.writerIndex() - Integer.BYTES;
  }

  private static void finishMessage(ByteBuf output, int lengthIndex) {
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
  }

  private static void writeString(ByteBuf output, String value) {
    ByteBufUtil.writeUtf8(output, value);
    output.writeByte(0);
  }
}
