package io.kiloshard.proxy.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.pgwire.server.BackendMessages;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.session.ClientStatement;
import io.kiloshard.proxy.session.Portal;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.proxy.session.StatementText;
import io.kiloshard.proxy.session.TransactionBlock;
import io.kiloshard.proxy.session.setting.SettingResolver;
import io.kiloshard.proxy.session.setting.SettingValues;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes a session's results and changed settings to its client. */
final class ReplyWriter {
  private final Session session;
  private final MessageOutput output;
  private final CopyStream copyStream;
  private final ActivityTracker activity;
  private final Supplier<ResultSpool> spoolFactory;
  private @Nullable SettingValues reportedSettings;

  ReplyWriter(
      Session session,
      MessageOutput output,
      CopyStream copyStream,
      ActivityTracker activity,
      Supplier<ResultSpool> spoolFactory) {
    this.session = session;
    this.output = output;
    this.copyStream = copyStream;
    this.activity = activity;
    this.spoolFactory = spoolFactory;
  }

  void reportSettings() {
    SettingValues settings = session.getSettingValues();
    if (settings.equals(reportedSettings)) {
      return;
    }
    for (String name : SettingResolver.listReportedNames(settings.getServerMajorVersion())) {
      String key = name.toLowerCase(Locale.ROOT);
      if (reportedSettings == null
          || !settings.getValue(key).equals(reportedSettings.getValue(key))) {
        BackendMessages.writeParameterStatus(output.getBuffer(), name, settings.getValue(key));
      }
    }
    output.configureSocket(settings);
    reportedSettings = settings;
  }

  void writeReadyForQuery() {
    TransactionBlock transaction = session.getTransaction();
    if (!transaction.isOpen() && session.getNotifications().isListening()) {
      // A loss is reported later, because an error here would deny the statement's commit.
      var _ = writeNotifications();
    }
    reportSettings();
    BackendMessages.writeReadyForQuery(
        output.getBuffer(), transaction.hasFailed() ? 'E' : transaction.isOpen() ? 'T' : 'I');
  }

  /** Returns the error that must end the connection if the next notification may be lost. */
  @Nullable SqlException writeNotifications() {
    return session
        .getNotifications()
        .writeNotifications(
            output::isWritable,
            (notification, processId) ->
                BackendMessages.writeNotificationResponse(
                    output.getBuffer(), processId, notification.channel(), notification.payload()));
  }

  void writeRowDescription(ClientStatement statement, Parameters parameters) {
    Description description = statement.pinDescription();
    if (description.fields() != null) {
      BackendMessages.writeRowDescription(output.getBuffer(), description.fields(), parameters);
    } else {
      BackendMessages.writeNoData(output.getBuffer());
    }
  }

  /** Writes all batches of a result, as fast as the client reads, and returns the command tag. */
  CompletableFuture<String> writeRows(Result result) {
    if (result.continuation() == null) {
      output.writeRows(result.rows());
      // A commit must not overtake rows that a disconnecting client never receives.
      return session.isInTransactionBlock() && result.rows().rowCount() > 0
          ? output.awaitDrained().thenApply(_ -> result.commandTag())
          : completedFuture(result.commandTag());
    }
    ResultSpool spool = spoolFactory.get();
    return Results.consumeBatches(
        spool.wrapResult(result),
        rows -> {
          output.writeRows(rows);
          return spool.spoolUntil(output.awaitWritable());
        });
  }

  void writeCompletion(StatementText text, String commandTag) {
    if (commandTag.isEmpty() || commandTag.equals(Portal.SUSPENDED)) {
      activity.finishStatement();
    } else {
      activity.completeStatement(text, parseRowCount(commandTag));
    }
    copyStream.finishCopyOut();
    if (commandTag.isEmpty()) {
      BackendMessages.writeEmptyQueryResponse(output.getBuffer());
    } else if (commandTag.equals(Portal.SUSPENDED)) {
      BackendMessages.writePortalSuspended(output.getBuffer());
    } else {
      BackendMessages.writeCommandComplete(output.getBuffer(), commandTag);
    }
  }

  private static long parseRowCount(String commandTag) {
    int end = commandTag.length();
    return Character.isDigit(commandTag.charAt(end - 1))
        ? Long.parseLong(commandTag, commandTag.lastIndexOf(' ') + 1, end, 10)
        : 0;
  }
}
