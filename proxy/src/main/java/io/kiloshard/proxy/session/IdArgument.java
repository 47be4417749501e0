package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.pgwire.value.ShardKeys;
import io.kiloshard.pgwire.value.ValueDecoder;
import io.kiloshard.sql.command.SessionCall;
import io.kiloshard.sql.rewrite.UntypedKeys;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The argument of a standalone ID call, if it is an integer literal or a parameter. The proxy
 * evaluates it, so that an unavailable shard does not delay IDs.
 */
record IdArgument(SessionCall.Kind kind, String text) {
  private static final Pattern SIMPLE_VALUE = Pattern.compile("\\d{1,18}|\\$\\d{1,5}");

  static @Nullable IdArgument findArgument(List<SessionCall> calls) {
    SessionCall call = calls.getFirst();
    boolean issuesIds =
        call.kind() == SessionCall.Kind.NEXT_ID || call.kind() == SessionCall.Kind.NEXT_IDS;
    String text = String.join(",", call.arguments()).strip();
    return calls.size() == 1 && issuesIds && SIMPLE_VALUE.matcher(text).matches()
        ? new IdArgument(call.kind(), text)
        : null;
  }

  /** Returns a row with the key's bucket or the ID count as text, or null if a shard is needed. */
  byte @Nullable [][] evaluateLiteral() {
    return isParameter() ? null : convertValue(TypeOids.INT8, false, text.getBytes(US_ASCII));
  }

  /** As {@link #evaluateLiteral}. {@code types} are those that a shard has resolved. */
  byte @Nullable [][] evaluateParameter(int[] types, Parameters parameters) {
    if (!isParameter()) {
      return null;
    }
    int index = Integer.parseInt(text.substring(1)) - 1;
    byte[] value = parameters.values()[index];
    return value == null
            || types[index] == TypeOids.TEXT
                && UntypedKeys.mayHaveOtherType(new String(value, US_ASCII))
        ? null
        : convertValue(
            types[index], parameters.getFormat(index) == Parameters.BINARY_FORMAT, value);
  }

  private boolean isParameter() {
    return text.startsWith("$");
  }

  private byte @Nullable [][] convertValue(int typeOid, boolean binary, byte[] value) {
    long number = -1;
    if (kind == SessionCall.Kind.NEXT_ID) {
      number = ShardKeys.getBucket(typeOid, typeOid, binary, value);
    } else if (ValueDecoder.isInteger(typeOid)) {
      number = ValueDecoder.decodeLong(typeOid, binary, value).orElse(-1);
    }
    return number < 0 || number > Integer.MAX_VALUE
        ? null
        : new byte[][] {Long.toString(number).getBytes(US_ASCII)};
  }
}
