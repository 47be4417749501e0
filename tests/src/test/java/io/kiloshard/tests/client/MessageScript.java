package io.kiloshard.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.client.FrontendMessages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Encodes a script of frontend messages. Each line has a message name and its arguments, separated
 * by spaces, with "-" for the empty name. A line that starts with no message name is a Query.
 */
final class MessageScript {
  private MessageScript() {}

  static ByteBuf encodeScript(String script) {
    ByteBuf output = Unpooled.buffer();
    script.lines().filter(line -> !line.isBlank()).forEach(line -> encodeLine(output, line));
    return output;
  }

  private static void encodeLine(ByteBuf output, String line) {
    List<String> words =
        Arrays.stream(line.split(" ", -1)).map(word -> word.equals("-") ? "" : word).toList();
    switch (words.getFirst()) {
      case "Parse" ->
          FrontendMessages.writeParse(output, words.get(1), line.split(" ", 3)[2], new int[0]);
      case "Bind", "BindBinaryResults" ->
          FrontendMessages.writeBind(
              output,
              words.get(1),
              words.get(2),
              Parameters.ofText(words.stream().skip(3).toArray(String[]::new))
                  .withResultFormats(
                      words.getFirst().equals("Bind")
                          ? Parameters.TEXT_FORMAT
                          : Parameters.BINARY_FORMAT));
      case "DescribeStatement" -> FrontendMessages.writeDescribeStatement(output, words.get(1));
      case "DescribePortal" ->
          writeMessage(output, 'D', ("P" + words.get(1) + '\0').getBytes(UTF_8));
      case "Execute" ->
          FrontendMessages.writeExecute(
              output, words.get(1), words.size() > 2 ? Integer.parseInt(words.get(2)) : 0);
      case "CloseStatement" -> FrontendMessages.writeCloseStatement(output, words.get(1));
      case "ClosePortal" -> FrontendMessages.writeClosePortal(output, words.get(1));
      case "Sync" -> FrontendMessages.writeSync(output);
      case "Flush" -> writeMessage(output, 'H', new byte[0]);
      case "Terminate" -> writeMessage(output, 'X', new byte[0]);
      case "CopyData" ->
          FrontendMessages.writeCopyData(output, words.get(1).translateEscapes().getBytes(UTF_8));
      case "CopyDone" -> FrontendMessages.writeCopyDone(output);
      case "CopyFail" -> writeMessage(output, 'f', new byte[1]);
      case "Hex" ->
          writeMessage(
              output,
              words.get(1).charAt(0),
              HexFormat.of().parseHex(String.join("", words.subList(2, words.size()))));
      default -> FrontendMessages.writeQuery(output, line);
    }
  }

  private static void writeMessage(ByteBuf output, char type, byte[] body) {
    output.writeByte(type).writeInt(Integer.BYTES + body.length).writeBytes(body);
  }
}
