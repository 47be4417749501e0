package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.index.EntryStore;
import io.kiloshard.proxy.transport.Futures;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs an {@link InsertEntriesFirstNode}. */
record InsertEntriesFirstOperator(
    InsertValuesOperator insert, List<int[]> parameterIndexes, MaintainIndexesOperator general)
    implements Operator {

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
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent("Insert Index Entries First", insert.explain(context, parameters));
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
