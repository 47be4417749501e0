package io.kiloshard.sql.command;

import java.util.Set;

/** A command of PostgreSQL's replication protocol. */
public sealed interface ReplicationCommand {
  /** What happens to the snapshot at a new slot's consistent point. */
  enum SnapshotAction {
    EXPORT,
    USE,
    NOTHING
  }

  record IdentifySystem() implements ReplicationCommand {}

  record CreateSlot(String name, boolean isTemporary, SnapshotAction snapshotAction)
      implements ReplicationCommand {}

  record DropSlot(String name, boolean waits) implements ReplicationCommand {}

  /** Sets only options that have no effect here. */
  record AlterSlot(String name) implements ReplicationCommand {}

  record StartReplication(String slotName, long lsn, Set<String> publicationNames)
      implements ReplicationCommand {}
}
