package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.session.setting.SettingValues;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.command.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A session's portals and cursors by name, and what the end of a transaction does to them. */
public final class PortalRegistry {
  private static final int MAX_PORTAL_COUNT = 1000;
  private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

  private final Map<String, Portal> namedPortals = new HashMap<>();

  /** Nearly every statement uses the unnamed portal, so it bypasses the map. */
  private @Nullable Portal unnamedPortal;

  private long lastSequenceNumber;
  private @Nullable SettingValues recordedValues;

  /** Returns the portal, or throws 34000. */
  public Portal getPortal(String name) {
    Portal portal = findPortal(name);
    if (portal == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
    }
    return portal;
  }

  public @Nullable Portal findPortal(String name) {
    return name.isEmpty() ? unnamedPortal : namedPortals.get(name);
  }

  /** Tests whether the portal exists, and executing it can change rows. */
  public boolean mayWrite(String name) {
    Portal portal = findPortal(name);
    Command command = portal == null ? null : portal.getStatement().getText().command();
    return portal != null
        && !(command instanceof Command.SettingCommand
            || command instanceof Command.TransactionCommand);
  }

  /** Closes the portal if it exists. */
  public CompletableFuture<Void> closePortal(String name) {
    Portal portal = name.isEmpty() ? unnamedPortal : namedPortals.remove(name);
    if (name.isEmpty()) {
      unnamedPortal = null;
    }
    return portal == null ? DONE : portal.close();
  }

  /** Lets a deferred statement's portal stay open when the next Bind replaces it. */
  public void detachUnnamedPortal(Portal deferred) {
    if (deferred.equals(unnamedPortal)) {
      unnamedPortal = null;
    }
  }

  Set<String> getPortalNames() {
    return namedPortals.keySet();
  }

  void addPortal(String name, Portal portal) {
    if (name.isEmpty()) {
      closePortal(name);
      unnamedPortal = portal;
    } else if (namedPortals.size() >= MAX_PORTAL_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can open at most " + MAX_PORTAL_COUNT + " cursors");
    } else if (namedPortals.putIfAbsent(name, portal) != null) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
  }

  /** Returns a number that orders the creation of portals and savepoints. */
  long allocateSequenceNumber() {
    return ++lastSequenceNumber;
  }

  CompletableFuture<Void> closePortals(Predicate<Portal> filter) {
    CompletableFuture<Void> closed =
        unnamedPortal != null && filter.test(unnamedPortal) ? closePortal("") : DONE;
    if (namedPortals.isEmpty()) {
      return closed;
    }
    List<String> names =
        namedPortals.keySet().stream().filter(name -> filter.test(getPortal(name))).toList();
    return CompletableFuture.allOf(closed, Futures.mapConcurrently(names, this::closePortal));
  }

  /** Closes the transaction's portals, and buffers the rows of the holdable ones. */
  CompletableFuture<Void> prepareForCommit() {
    CompletableFuture<Void> closed =
        closePortals(portal -> portal.isIdle() && !portal.isHoldable());
    return namedPortals.isEmpty()
        ? closed
        : closed.thenCompose(
            _ ->
                Futures.runSequentially(
                    namedPortals.values().stream().filter(Portal::isHoldable).toList(),
                    Portal::bufferRemainingRows));
  }

  /** In PostgreSQL, a cursor that has outlived its transaction blocks no schema change. */
  CompletableFuture<Void> prepareForDdl() {
    return Futures.runSequentially(List.copyOf(namedPortals.values()), Portal::prefetchRows);
  }

  void finishCommit() {
    for (Portal portal : namedPortals.values()) {
      if (portal.isHoldable()) {
        portal.detachFromTransaction();
      }
    }
  }

  /** Tells the cursors the settings of a statement that is about to run. */
  void recordSettings(SettingValues values) {
    if (!values.equals(recordedValues)) {
      recordedValues = values;
      forEachPortal(portal -> portal.recordSettings(values));
    }
  }

  /** Tells the cursors the tables that the previous statement may have changed. */
  void recordChanges(TableSet tables) {
    if (!tables.isEmpty()) {
      forEachPortal(portal -> portal.recordChanges(tables));
    }
  }

  private void forEachPortal(Consumer<Portal> action) {
    if (unnamedPortal != null) {
      action.accept(unnamedPortal);
    }
    namedPortals.values().forEach(action);
  }

  /** Closes the portals that the transaction created after {@code sequenceNumber}. */
  CompletableFuture<Void> rollBackTo(long sequenceNumber) {
    return closePortals(
        portal ->
            portal.isIdle() && !portal.isDetached() && portal.getSequenceNumber() > sequenceNumber);
  }
}
