package io.kiloshard.proxy.session;

import io.kiloshard.proxy.session.setting.SettingValues;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state of a session that no shared backend knows. */
record SessionDescription(
    List<Parameter> settings, Set<String> cursors, List<String> advisoryLockKeys) {
  record Parameter(String name, @Nullable String value, @Nullable String resetValue) {}

  static SessionDescription describeSession(Session session) {
    SettingValues resetValues = session.getTransactionalSettings().getResetValues();
    var names = new HashSet<>(SettingCommands.NAMES_UNKNOWN_TO_SHARDS);
    names.addAll(resetValues.getShardSettings(false).getValues().keySet());
    return new SessionDescription(
        names.stream()
            .map(
                name ->
                    new Parameter(
                        name,
                        SettingCommands.findLocalValue(session, name),
                        resetValues.findValue(name)))
            .toList(),
        session.getPortals().getPortalNames(),
        session.getAdvisoryLocks().listHeldKeys());
  }
}
