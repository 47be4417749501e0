package io.kiloshard.proxy.transport;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Description.Field;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Maps one shard's table and type OIDs to another's, from statements that both have described. */
final class OidTranslator {
  private record Oid(boolean isTable, int value) {}

  private final Map<Oid, Integer> targetOids = new HashMap<>();

  /** Records the OIDs of two descriptions of the same statement and schema. */
  void recordOids(Description source, Description target) {
    List<Oid> sources = listShardLocalOids(source);
    List<Oid> targets = listShardLocalOids(target);
    // The sizes differ only after DDL that bypassed the proxies.
    if (sources.size() == targets.size()) {
      for (int index = 0; index < sources.size(); index++) {
        targetOids.put(sources.get(index), targets.get(index).value());
      }
    }
  }

  /** Returns nothing if {@code source} has an OID that is not recorded. */
  Optional<Description> translateDescription(Description source) {
    if (!targetOids.keySet().containsAll(listShardLocalOids(source))) {
      return Optional.empty();
    }
    List<Field> fields = source.fields();
    return Optional.of(
        new Description(
            Arrays.stream(source.parameterTypes()).map(oid -> translateOid(false, oid)).toArray(),
            fields == null ? null : fields.stream().map(this::translateField).toList()));
  }

  private Field translateField(Field field) {
    return new Field(
        field.name(),
        translateOid(true, field.tableOid()),
        field.columnNumber(),
        translateOid(false, field.typeOid()),
        field.typeLength(),
        field.typeModifier());
  }

  private int translateOid(boolean isTable, int value) {
    return targetOids.getOrDefault(new Oid(isTable, value), value);
  }

  private static List<Oid> listShardLocalOids(Description description) {
    Stream<Oid> fieldOids =
        Stream.ofNullable(description.fields())
            .flatMap(List::stream)
            .flatMap(
                field ->
                    Stream.of(new Oid(true, field.tableOid()), new Oid(false, field.typeOid())));
    return Stream.concat(
            Arrays.stream(description.parameterTypes()).mapToObj(oid -> new Oid(false, oid)),
            fieldOids)
        .filter(oid -> TypeOids.isUserDefined(oid.value()))
        .toList();
  }
}
