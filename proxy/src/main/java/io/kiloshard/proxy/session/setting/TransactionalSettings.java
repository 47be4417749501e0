package io.kiloshard.proxy.session.setting;

import io.kiloshard.proxy.routing.ShardGateway;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A session's parameters. Changes commit and roll back with its transaction. */
public final class TransactionalSettings {
  /** The state that a savepoint restores. */
  public record Snapshot(SettingValues sessionValues, SettingValues currentValues) {}

  private final SettingResolver resolver;
  private final ShardGateway gateway;
  private SettingValues resetValues;
  private SettingValues committedValues;

  /** The values after the next commit: {@code currentValues} without SET LOCAL. */
  private SettingValues sessionValues;

  private SettingValues currentValues;

  public TransactionalSettings(
      SettingResolver resolver, ShardGateway gateway, SettingValues defaults) {
    this.resolver = resolver;
    this.gateway = gateway;
    resetValues = defaults;
    committedValues = defaults;
    sessionValues = defaults;
    currentValues = defaults;
  }

  public SettingValues getResetValues() {
    return resetValues;
  }

  public SettingValues getCurrentValues() {
    return currentValues;
  }

  /** Validates and assigns {@code value}. Null restores the value that the login established. */
  public CompletableFuture<Void> setValue(String name, @Nullable String value, boolean isLocal) {
    if (value == null) {
      // A qualified name is always valid.
      CompletableFuture<?> checked =
          currentValues.findValue(name) != null || name.contains(".")
              ? CompletableFuture.allOf()
              : SettingResolver.checkReset(gateway.withoutTransaction(), name);
      return checked.thenRun(() -> assignValue(name, resetValues.findValue(name), isLocal));
    }
    return resolver
        .resolveValue(gateway, currentValues, name, value)
        .thenAccept(canonical -> assignValue(name, canonical, isLocal));
  }

  /** As in PostgreSQL, RESET ALL keeps the role. */
  public void resetAll() {
    resetValues = resetValues.withDefinitionsOf(currentValues);
    sessionValues = resetValues.withValue("role", sessionValues.findValue("role"));
    currentValues = resetValues.withValue("role", currentValues.findValue("role"));
  }

  /** Makes the current values the ones that RESET restores. */
  public void finishLogin() {
    commit();
    resetValues = committedValues;
  }

  public void commit() {
    sessionValues = sessionValues.withDefinitionsOf(currentValues);
    committedValues = sessionValues;
    currentValues = sessionValues;
  }

  public void rollback() {
    committedValues = committedValues.withDefinitionsOf(currentValues);
    sessionValues = committedValues;
    currentValues = committedValues;
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(sessionValues, currentValues);
  }

  public void restoreSnapshot(Snapshot snapshot) {
    sessionValues = snapshot.sessionValues();
    currentValues = snapshot.currentValues().withDefinitionsOf(currentValues);
  }

  private void assignValue(String name, @Nullable String value, boolean isLocal) {
    currentValues = currentValues.withValue(name, value);
    if (!isLocal) {
      sessionValues = sessionValues.withValue(name, value);
    }
  }
}
