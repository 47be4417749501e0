package io.kiloshard.core.move;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The text form in which rows travel between servers. It reads back as the identical value. */
public final class ExactText {
  /** Makes the text of a value independent of the server's configuration, and reversible. */
  public static final Map<String, String> SETTINGS =
      Map.of(
          "array_nulls", "on",
          "bytea_output", "hex",
          "datestyle", "ISO, MDY",
          "extra_float_digits", "3",
          "intervalstyle", "postgres",
          "lc_monetary", "C",
          "quote_all_identifiers", "off",
          "timezone", "UTC",
          "xmloption", "content");

  /** The OIDs of int2vector, xml, aclitem, tsquery and regconfig, each followed by its array's. */
  private static final Set<Integer> INEXACT_BINARY_TYPES =
      Set.of(22, 1006, 142, 143, 1033, 1034, 3615, 3645, 3734, 3735);

  private ExactText() {}

  /**
   * Tests whether another server reads every binary value of the type back unchanged. The others
   * may contain an OID, lose an XML declaration, or have no binary form when empty.
   */
  public static boolean hasExactBinaryForm(int typeOid) {
    return !TypeOids.isUserDefined(typeOid) && !INEXACT_BINARY_TYPES.contains(typeOid);
  }

  public static String formatSetStatements() {
    return SETTINGS.entrySet().stream()
        .map(
            setting -> "SET " + setting.getKey() + " = " + SqlText.quoteLiteral(setting.getValue()))
        .collect(Collectors.joining(";"));
  }

  /** Returns an expression for the text of {@code value}, also if its type prints inexactly. */
  public static String formatExactValue(String value) {
    return "kiloshard.format_exact(" + value + ")";
  }
}
