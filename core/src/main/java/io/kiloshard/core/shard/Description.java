package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TypeOids;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement's parameter types and result columns.
 *
 * @param fields null when the statement returns no rows (NoData)
 */
public record Description(int[] parameterTypes, @Nullable List<Field> fields) {
  public static final Description NO_DATA = new Description(new int[0], null);

  public boolean hasUserDefinedType() {
    return Arrays.stream(parameterTypes).anyMatch(TypeOids::isUserDefined)
        || fields != null
            && fields.stream().mapToInt(Field::typeOid).anyMatch(TypeOids::isUserDefined);
  }

  /** One column of a RowDescription, without its format. */
  public record Field(
      String name,
      int tableOid,
      short columnNumber,
      int typeOid,
      short typeLength,
      int typeModifier) {}
}
