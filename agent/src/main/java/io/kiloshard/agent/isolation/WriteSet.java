package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a transaction has written or locked on one shard. */
public final class WriteSet {
  /** Beyond this, only the union is kept. */
  private static final int MAX_FOOTPRINT_COUNT = 16;

  private static final Footprint NOTHING = Footprint.ofTables(TableSet.EMPTY);

  private final List<Footprint> footprints = new ArrayList<>(2);
  private @Nullable Footprint union;
  private boolean hasLockedRows;

  /** The buckets that the transaction has written on its other shards. */
  BucketSet remoteBuckets = BucketSet.ALL;

  /** The time in the {@link CommitHistory} at which the shard was asked to prepare or to decide. */
  long commitStartTime;

  /** The ID in PostgreSQL, once the transaction has written and is committed or prepared. */
  private long xid;

  public long getXid() {
    return xid;
  }

  public void setXid(long newXid) {
    xid = newXid;
  }

  public void addRows(Footprint footprint) {
    extendUnion(footprint);
    if (footprints.size() == MAX_FOOTPRINT_COUNT) {
      Footprint merged = footprints.stream().reduce(footprint, Footprint::union);
      footprints.clear();
      footprints.add(merged);
    } else if (!footprints.contains(footprint)) {
      footprints.add(footprint);
    }
  }

  /** Adds rows that need no fence, because a table lock keeps statements from them. */
  public void addLockedRows(Footprint footprint) {
    hasLockedRows = true;
    extendUnion(footprint);
  }

  /** Adds the rows of a transaction that commits together with this one. */
  public void addAll(WriteSet other) {
    other.listFootprints().forEach(this::addRows);
  }

  /** Returns at most {@link #MAX_FOOTPRINT_COUNT} footprints that cover all added rows. */
  public List<Footprint> listFootprints() {
    return hasLockedRows ? List.of(getUnion()) : List.copyOf(footprints);
  }

  private void extendUnion(Footprint footprint) {
    union = union == null ? footprint : union.union(footprint);
  }

  /** Whether a statement with {@code footprint} must pass the transaction's fence. */
  public boolean overlaps(Footprint footprint) {
    for (Footprint written : footprints) {
      if (written.overlaps(footprint)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the commit can change what a statement with {@code footprint} reads, also by DDL. */
  boolean mayChange(Footprint footprint) {
    return hasLockedRows || overlaps(footprint);
  }

  public Footprint getUnion() {
    return union == null ? NOTHING : union;
  }
}
