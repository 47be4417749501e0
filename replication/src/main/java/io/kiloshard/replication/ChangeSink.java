package io.kiloshard.replication;

import java.sql.SQLException;
import java.util.List;

/** The destination of a {@link SnapshotFollower}. {@code C} is its form of a change. */
public interface ChangeSink<C> {
  /** Receives each event in commit order, and returns the changes that it requires. */
  List<C> selectChanges(ChangeEvent event) throws SQLException;

  /** Receives a selected change once the follower's snapshot sees its transaction. */
  void applyChange(C change) throws SQLException;
}
