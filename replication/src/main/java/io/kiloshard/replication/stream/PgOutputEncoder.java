package io.kiloshard.replication.stream;

import static io.kiloshard.pgwire.MessageFraming.beginMessage;
import static io.kiloshard.pgwire.MessageFraming.endMessage;
import static io.kiloshard.pgwire.MessageFraming.writeString;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.stream.BucketRanges;
import io.kiloshard.core.stream.Lsn;
import io.kiloshard.replication.stream.LoggedRelation.Attribute;
import io.kiloshard.replication.stream.StreamSchema.Publication;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Writes the changes of some publications as CopyData messages with {@code pgoutput}'s protocol
 * version 1, which the later versions include. A transaction without such a change is omitted.
 */
public final class PgOutputEncoder implements ChangeMerger.Sink {
  private static final long POSTGRES_EPOCH_MILLIS = 946_684_800_000L;
  private static final String OPERATIONS = "IUDT";
  private static final int FIRST_NORMAL_XID = 3;

  /** Each chunk brings new instances of its relations. */
  private static final int MAX_CACHED_INSTANCE_COUNT = 4096;

  /** The OIDs that the client sees for a table and for the types of its published columns. */
  public record Oids(int relationOid, List<Integer> typeOids) {}

  /** The contents of a Relation message. */
  private record Description(
      TableName name, char identity, List<Attribute> attributes, Oids oids) {}

  /** How the publications together publish a relation, with the buckets of each operation. */
  private record Route(Description description, int partitionCount, List<BucketSet> buckets) {}

  private final Set<String> publicationNames;
  private final BiFunction<TableName, List<Attribute>, Oids> oidResolver;
  private final Supplier<ByteBuf> outputSupplier;
  private final Map<LoggedRelation, Optional<Route>> routes = new HashMap<>();
  private final IdentityHashMap<LoggedRelation, Optional<Route>> routesByInstance =
      new IdentityHashMap<>();
  private final Map<Integer, Description> sentDescriptionsByOid = new HashMap<>();
  private boolean hasBegun;
  private long commitMicros;
  private long sendMicros;
  private long changeCount;
  private long endedTimestamp;

  /** Calls {@code outputSupplier} for each message. */
  public PgOutputEncoder(
      Set<String> publicationNames,
      BiFunction<TableName, List<Attribute>, Oids> oidResolver,
      Supplier<ByteBuf> outputSupplier) {
    this.publicationNames = publicationNames;
    this.oidResolver = oidResolver;
    this.outputSupplier = outputSupplier;
  }

  /** Tells the client that it has every transaction that ends at or before {@code lsn}. */
  public static void writeKeepalive(ByteBuf output, long lsn, boolean requestsReply) {
    int lengthIndex = beginMessage(output, 'd');
    output.writeByte('k').writeLong(lsn).writeLong(readClockMicros()).writeBoolean(requestsReply);
    endMessage(output, lengthIndex);
  }

  private static long readClockMicros() {
    return (Environment.getEpochMillis() - POSTGRES_EPOCH_MILLIS) * 1000;
  }

  public long getChangeCount() {
    return changeCount;
  }

  /** Returns the timestamp of the last transaction whose messages are all written. */
  public long getEndedTimestamp() {
    return endedTimestamp;
  }

  @Override
  public void addChange(LoggedChange change) {
    if (change.operation() == LoggedChange.TRUNCATE) {
      writeTruncate(change);
      return;
    }
    Route route = findRoute(change.relations().getFirst()).orElse(null);
    if (route != null
        && route.buckets.get(OPERATIONS.indexOf(change.operation())).contains(change.bucket())) {
      announceChange(change, route.description);
      ByteBuf output = outputSupplier.get();
      int lengthIndex = beginData(output, Lsn.ofRows(change.timestamp()), change.operation());
      output.writeInt(route.description.oids.relationOid).writeBytes(change.data());
      endMessage(output, lengthIndex);
      changeCount++;
    }
  }

  @Override
  public void endTransaction(long timestamp) {
    if (hasBegun) {
      hasBegun = false;
      ByteBuf output = outputSupplier.get();
      int lengthIndex = beginData(output, Lsn.ofEnd(timestamp), 'C');
      output.writeByte(0).writeLong(Lsn.ofCommit(timestamp)).writeLong(Lsn.ofEnd(timestamp));
      endMessage(output.writeLong(commitMicros), lengthIndex);
    }
    endedTimestamp = timestamp;
  }

  /** A partitioned table counts as truncated only if all its partitions are. */
  private void writeTruncate(LoggedChange change) {
    var countsByName = new HashMap<TableName, Integer>();
    var truncated = new LinkedHashMap<TableName, Description>();
    for (LoggedRelation relation : change.relations()) {
      findRoute(relation)
          .filter(route -> !route.buckets.getLast().isEmpty())
          .filter(
              route ->
                  countsByName.merge(route.description.name, 1, Integer::sum)
                      == route.partitionCount)
          .ifPresent(route -> truncated.put(route.description.name, route.description));
    }
    if (!truncated.isEmpty()) {
      truncated.values().forEach(description -> announceChange(change, description));
      ByteBuf output = outputSupplier.get();
      int lengthIndex = beginData(output, Lsn.ofRows(change.timestamp()), LoggedChange.TRUNCATE);
      output.writeInt(truncated.size()).writeBytes(change.data());
      truncated.values().forEach(description -> output.writeInt(description.oids.relationOid));
      endMessage(output, lengthIndex);
      changeCount++;
    }
  }

  private Optional<Route> findRoute(LoggedRelation relation) {
    if (routesByInstance.size() > MAX_CACHED_INSTANCE_COUNT) {
      routesByInstance.clear();
    }
    return routesByInstance.computeIfAbsent(
        relation, _ -> routes.computeIfAbsent(relation, this::createRoute));
  }

  /** As in PostgreSQL, the highest ancestor that one of the publications names is the target. */
  private Optional<Route> createRoute(LoggedRelation relation) {
    List<Publication> publications =
        relation.publications().stream()
            .filter(publication -> publicationNames.contains(publication.name()))
            .toList();
    return publications.stream()
        .reduce(
            (first, second) ->
                second.partitionCount() > first.partitionCount()
                        || first.target().equals(relation.name())
                    ? second
                    : first)
        .map(
            highest ->
                new Route(
                    new Description(
                        highest.target(),
                        relation.replicaIdentity(),
                        relation.attributes(),
                        oidResolver.apply(highest.target(), relation.attributes())),
                    highest.partitionCount(),
                    OPERATIONS
                        .chars()
                        .mapToObj(type -> uniteBuckets(publications, type))
                        .toList()));
  }

  private static BucketSet uniteBuckets(List<Publication> publications, int operation) {
    return publications.stream()
        .filter(publication -> publication.operations().indexOf(operation) >= 0)
        .map(publication -> BucketRanges.parseRanges(publication.buckets()))
        .reduce(BucketSet.EMPTY, BucketSet::union);
  }

  /** Writes the Begin and Relation messages that {@code change} needs. */
  private void announceChange(LoggedChange change, Description description) {
    if (!hasBegun) {
      hasBegun = true;
      commitMicros = change.commitMicros();
      sendMicros = readClockMicros();
      ByteBuf output = outputSupplier.get();
      int lengthIndex = beginData(output, Lsn.ofRows(change.timestamp()), 'B');
      output.writeLong(Lsn.ofCommit(change.timestamp())).writeLong(commitMicros);
      int xid = (int) (change.timestamp() % (Integer.MAX_VALUE - FIRST_NORMAL_XID));
      endMessage(output.writeInt(FIRST_NORMAL_XID + xid), lengthIndex);
    }
    if (!description.equals(sentDescriptionsByOid.put(description.oids.relationOid, description))) {
      writeRelation(description);
    }
  }

  /** PostgreSQL gives these messages no LSN. */
  private void writeRelation(Description description) {
    ByteBuf output = outputSupplier.get();
    List<Attribute> attributes = description.attributes;
    for (int index = 0; index < attributes.size(); index++) {
      TableName typeName = attributes.get(index).baseTypeName();
      if (typeName != null) {
        int lengthIndex = beginData(output, 0, 'Y');
        writeName(output.writeInt(description.oids.typeOids.get(index)), typeName);
        endMessage(output, lengthIndex);
      }
    }
    int lengthIndex = beginData(output, 0, 'R');
    writeName(output.writeInt(description.oids.relationOid), description.name);
    output.writeByte(description.identity).writeShort(attributes.size());
    for (int index = 0; index < attributes.size(); index++) {
      Attribute attribute = attributes.get(index);
      writeString(output.writeBoolean(attribute.isIdentity()), attribute.name());
      output.writeInt(description.oids.typeOids.get(index)).writeInt(attribute.typeModifier());
    }
    endMessage(output, lengthIndex);
  }

  private static void writeName(ByteBuf output, TableName name) {
    writeString(writeString(output, name.schema()), name.name());
  }

  private int beginData(ByteBuf output, long lsn, char type) {
    int lengthIndex = beginMessage(output, 'd');
    output.writeByte('w').writeLong(lsn).writeLong(lsn).writeLong(sendMicros).writeByte(type);
    return lengthIndex;
  }
}
