package io.kiloshard.proxy.index;

import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.InsertArguments;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import io.kiloshard.proxy.engine.ValuesInsert;
import io.kiloshard.proxy.transport.Futures;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Inserts one row whose indexed values are all parameters or generated IDs. Its entries are
 * committed first, so the row needs no transaction and both writes can share commits with other
 * clients.
 *
 * @param parameterIndexes for each index, the parameter of each of its keys
 */
record EntryFirstInsert(ValuesInsert insert, List<int[]> parameterIndexes, IndexedWrite general)
    implements PreparedQuery {
  /** Returns {@code general} unless {@code plain} is such an INSERT. */
  static PreparedQuery planInsert(PreparedQuery plain, IndexedWrite general) {
    if (!(plain instanceof ValuesInsert insert)) {
      return general;
    }
    List<int[]> indexes =
        general.stores().stream()
            .map(
                store ->
                    store.getColumnNames().stream().mapToInt(insert::findOnlyParameter).toArray())
            .toList();
    return indexes.stream().flatMapToInt(Arrays::stream).allMatch(index -> index >= 0)
        ? new EntryFirstInsert(insert, indexes, general)
        : general;
  }

  @Override
  public Description getDescription() {
    return general.getDescription();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return insert.execute(
        context,
        parameters,
        (arguments, bucket, call) -> {
          var entriesByStore =
              new IdentityHashMap<EntryStore, EntryStore.Entries>(parameterIndexes.size());
          for (EntryStore store : general.stores()) {
            EntryStore.Entries entries =
                createEntries(
                    store.createEntry(bucket),
                    parameterIndexes.get(entriesByStore.size()),
                    arguments);
            if (!store.canInsertEntries(entries)) {
              return general.execute(context, parameters);
            }
            entriesByStore.put(store, entries);
          }
          return Futures.mapConcurrently(
                  List.copyOf(entriesByStore.entrySet()),
                  pair -> pair.getKey().insertEntries(context.getGateway(), pair.getValue()))
              .thenCompose(_ -> context.getGateway().execute(bucket, call));
        });
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return insert.explain(context, parameters);
  }

  private static EntryStore.Entries createEntries(
      byte[][] entry, int[] indexes, InsertArguments arguments) {
    int[] types = new int[indexes.length];
    short[] formats = new short[indexes.length];
    for (int key = 0; key < indexes.length; key++) {
      types[key] = arguments.types()[indexes[key]];
      formats[key] = arguments.parameters().getFormat(indexes[key]);
      entry[key] = arguments.parameters().values()[indexes[key]];
    }
    return new EntryStore.Entries(types, formats, List.<byte[][]>of(entry));
  }
}
