package io.kiloshard.core.stream;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of a publication's option {@code buckets}, such as {@code 0-63,128}. */
public final class BucketRanges {
  private static final Pattern RANGE =
      Pattern.compile("\\s*(\\d{1,4})\\s*(?:-\\s*(\\d{1,4})\\s*)?");

  private BucketRanges() {}

  public static BucketSet parseRanges(String text) {
    var buckets = new BitSet();
    for (String range : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(range);
      int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : Buckets.COUNT;
      int last =
          first < Buckets.COUNT && matcher.group(2) != null
              ? Integer.parseInt(matcher.group(2))
              : first;
      if (last < first || last >= Buckets.COUNT) {
        throw new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "invalid value for option \"buckets\": \"" + text + "\"")
            .withHint("List ascending ranges of the buckets 0 to 1023, such as '0-63,128-191'.");
      }
      buckets.set(first, last + 1);
    }
    return BucketSet.copyOf(buckets);
  }
}
