package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.config.SessionParameters;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.session.setting.SettingPolicy;
import io.kiloshard.proxy.session.setting.SettingResolver;
import io.kiloshard.proxy.session.setting.SettingSyntax;
import io.kiloshard.proxy.session.setting.TransactionalSettings;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.command.TransactionModes;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs SET, RESET and SHOW. */
final class SettingCommands {
  private static final String TRANSACTION_ISOLATION = "transaction_isolation";
  private static final String TRANSACTION_READ_ONLY = "transaction_read_only";
  private static final String TRANSACTION_DEFERRABLE = "transaction_deferrable";
  static final Set<String> NAMES_UNKNOWN_TO_SHARDS =
      Stream.concat(
              SessionParameters.PROXY_DEFAULTS.keySet().stream(),
              Stream.of(
                  TRANSACTION_ISOLATION,
                  TRANSACTION_READ_ONLY,
                  TRANSACTION_DEFERRABLE,
                  SettingPolicy.MESSAGE_LEVEL,
                  "search_path"))
          .collect(Collectors.toUnmodifiableSet());
  private static final ShardCall LIST_SETTINGS =
      ShardCall.ofText(
              ShardStatement.Access.READ,
              "SELECT name, current_setting(name), short_desc FROM pg_catalog.pg_settings")
          .withEffects(Effects.READS_SETTINGS);

  private SettingCommands() {}

  static CompletableFuture<PreparedQuery> planCommand(
      Session session, Command.SettingCommand command) {
    return switch (command) {
      case Command.SetParameter set ->
          LocalQuery.planAction(
              () -> {
                if (set.isLocal() && !session.isInTransactionBlock()) {
                  session
                      .getClient()
                      .sendWarning(
                          SqlState.NO_ACTIVE_TRANSACTION,
                          "SET LOCAL can only be used in transaction blocks");
                }
                return setValue(session, set.name(), set.value(), set.isLocal())
                    .thenApply(_ -> set.commandTag());
              });
      case Command.SetSessionCharacteristics(TransactionModes modes) ->
          LocalQuery.planAction(() -> setDefaultModes(session, modes).thenApply(_ -> "SET"));
      case Command.ResetAll _ ->
          LocalQuery.planAction("RESET", session.getTransactionalSettings()::resetAll);
      case Command.Show(String name) ->
          planShow(
              List.of(
                  SettingResolver.REPORTED_NAMES.stream()
                      .filter(name::equalsIgnoreCase)
                      .findAny()
                      .orElse(name)),
              () ->
                  readValue(session, name)
                      .thenApply(value -> List.<byte[][]>of(new byte[][] {value.getBytes(UTF_8)})));
      case Command.ShowAll _ ->
          planShow(List.of("name", "setting", "description"), () -> listSettings(session));
    };
  }

  static CompletableFuture<?> setValue(
      Session session, String name, @Nullable String value, boolean isLocal) {
    TransactionModes modes =
        switch (name) {
          case TRANSACTION_ISOLATION ->
              new TransactionModes(
                  SettingPolicy.normalizeIsolationLevel(
                      name, requireNonNullElse(value, "read committed")),
                  null,
                  null);
          case TRANSACTION_READ_ONLY ->
              new TransactionModes(
                  null, value != null && SettingSyntax.parseBoolean(name, value), null);
          case TRANSACTION_DEFERRABLE ->
              new TransactionModes(
                  null, null, value != null && SettingSyntax.parseBoolean(name, value));
          default -> null;
        };
    if (name.equals("session_authorization")) {
      // Only the login's user is accepted, but selecting it also resets the role.
      TransactionalSettings settings = session.getTransactionalSettings();
      return settings
          .setValue(name, value, isLocal)
          .thenCompose(_ -> settings.setValue("role", null, isLocal));
    }
    return modes == null
        ? session.getTransactionalSettings().setValue(name, value, isLocal)
        : session.getTransaction().executeCommand(new Command.SetTransaction(modes));
  }

  static CompletableFuture<String> readValue(Session session, String name) {
    String value = findLocalValue(session, name);
    return value != null
        ? completedFuture(value)
        : SettingResolver.readValue(session.getGateway().withoutTransaction(), name);
  }

  static @Nullable String findLocalValue(Session session, String name) {
    return switch (name) {
      case TRANSACTION_ISOLATION -> session.getTransaction().getIsolationLevel();
      case TRANSACTION_READ_ONLY ->
          SettingSyntax.formatBoolean(session.getTransaction().isReadOnly());
      case TRANSACTION_DEFERRABLE ->
          SettingSyntax.formatBoolean(session.getTransaction().isDeferrable());
      default -> session.getSettingValues().findValue(name);
    };
  }

  private static CompletableFuture<Void> setDefaultModes(Session session, TransactionModes modes) {
    var values = new HashMap<String, String>();
    if (modes.isolationLevel() != null) {
      values.put(SettingPolicy.DEFAULT_ISOLATION, modes.isolationLevel());
    }
    if (modes.isReadOnly() != null) {
      values.put(SettingPolicy.DEFAULT_READ_ONLY, SettingSyntax.formatBoolean(modes.isReadOnly()));
    }
    if (modes.isDeferrable() != null) {
      values.put(
          SettingPolicy.DEFAULT_DEFERRABLE, SettingSyntax.formatBoolean(modes.isDeferrable()));
    }
    return Futures.runSequentially(
        values.keySet(), name -> setValue(session, name, values.get(name), false));
  }

  private static CompletableFuture<List<byte[][]>> listSettings(Session session) {
    return session
        .getGateway()
        .withoutTransaction()
        .executeOnAnyShard(LIST_SETTINGS)
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
        .thenApply(
            result -> {
              List<byte[][]> rows = result.rows().decodeRows();
              for (byte[][] row : rows) {
                String value =
                    findLocalValue(session, new String(row[0], UTF_8).toLowerCase(Locale.ROOT));
                if (value != null) {
                  row[1] = value.getBytes(UTF_8);
                }
              }
              return rows;
            });
  }

  private static CompletableFuture<PreparedQuery> planShow(
      List<String> columnNames, Supplier<CompletableFuture<List<byte[][]>>> rowSource) {
    List<Description.Field> fields =
        columnNames.stream().map(name -> LocalQuery.createField(name, TypeOids.TEXT, -1)).toList();
    return completedFuture(
        new LocalQuery(
            new Description(new int[0], fields),
            _ ->
                rowSource
                    .get()
                    .thenApply(rows -> new Result(RowBatch.encodeRows(rows), "SHOW", null))));
  }
}
