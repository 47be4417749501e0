package io.kiloshard.proxy.session;

import io.kiloshard.core.activity.ActivitySection;
import io.kiloshard.core.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Forwards the shards' notices to the client, except those that ask the proxy for an action. */
final class ActionNotices {
  private final SessionClient client;
  private @Nullable List<String> actions;

  ActionNotices(SessionClient client) {
    this.client = client;
  }

  void handleNotice(SqlException notice) {
    if (!notice.hasSqlState(ActivitySection.ACTION_SQL_STATE)) {
      client.sendNotice(notice);
    } else if (actions != null) {
      actions.add(notice.getMessage());
    }
  }

  /** Returns the list that gets the actions until {@link #stopCollecting}. */
  List<String> startCollecting() {
    actions = new ArrayList<>();
    return actions;
  }

  void stopCollecting() {
    actions = null;
  }
}
