package io.kiloshard.proxy.frontend;

import io.kiloshard.proxy.session.DeferredStatement;
import io.kiloshard.proxy.session.Portal;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Collects the statements that a client sends without waiting, so that they can run in groups, and
 * writes their replies in order. See journal/pipelines.md.
 */
final class Pipeline {
  private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();
  private static final int MAX_CALL_COUNT = 1024;
  private static final int MAX_REPLY_COUNT = 4 * MAX_CALL_COUNT;
  private static final long MAX_INPUT_BYTES = 512 * 1024;

  /**
   * A statement that has not run.
   *
   * @param replyCount how many of the held replies precede its own
   * @param execution executes the portal and writes its replies
   * @param errorUndo undoes the messages that follow, which PostgreSQL skips after an error
   */
  private record Entry(
      DeferredStatement statement,
      int replyCount,
      Supplier<CompletableFuture<Void>> execution,
      Runnable errorUndo) {}

  private final Session session;
  private final ActivityTracker activity;
  private List<Entry> entries = new ArrayList<>(0);
  private List<Runnable> heldReplies = new ArrayList<>(0);
  private int callCount;
  private long inputBytes;

  Pipeline(Session session, ActivityTracker activity) {
    this.session = session;
    this.activity = activity;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isFull() {
    return callCount >= MAX_CALL_COUNT
        || inputBytes >= MAX_INPUT_BYTES
        || heldReplies.size() >= MAX_REPLY_COUNT;
  }

  void addStatement(DeferredStatement statement, Supplier<CompletableFuture<Void>> execution) {
    entries.add(
        new Entry(
            statement,
            heldReplies.size(),
            execution,
            session.getStatements().saveUnnamedStatement()));
    callCount += statement.routed().calls().size();
    inputBytes +=
        statement.routed().countInputBytes()
            + statement.portal().getStatement().getText().sql().length();
  }

  /** Writes a reply now, or after those of the statements before it. */
  void writeReply(Runnable writer) {
    if (entries.isEmpty()) {
      writer.run();
    } else {
      heldReplies.add(writer);
    }
  }

  boolean endsWith(Portal portal) {
    return !entries.isEmpty() && entries.getLast().statement().portal().equals(portal);
  }

  /** Must precede a Bind of the unnamed portal. */
  void retainLastPortal() {
    if (!entries.isEmpty()) {
      session.getPortals().detachUnnamedPortal(entries.getLast().statement().portal());
    }
  }

  /**
   * Runs the statements. The future fails with the first error, after the replies before it.
   *
   * @param isBeforeCommit whether nothing but the commit follows the statements
   */
  CompletableFuture<Void> executeStatements(boolean isBeforeCommit) {
    if (entries.isEmpty()) {
      return DONE;
    }
    var run = new Run(entries, heldReplies, isBeforeCommit);
    entries = new ArrayList<>(0);
    heldReplies = new ArrayList<>(0);
    callCount = 0;
    inputBytes = 0;
    run.continueRun();
    return run.completion;
  }

  private final class Run {
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final List<Entry> statements;
    private final List<Runnable> replies;
    private final boolean isBeforeCommit;
    private int statementIndex;
    private int replyIndex;

    /** Twice what the last group achieved, which bounds the work that conflicts can waste. */
    private int groupLimit;

    Run(List<Entry> statements, List<Runnable> replies, boolean isBeforeCommit) {
      this.statements = statements;
      this.replies = replies;
      this.isBeforeCommit = isBeforeCommit;
      groupLimit = statements.size();
    }

    /** Loops over the steps that complete at once, so that the stack stays shallow. */
    void continueRun() {
      while (statementIndex < statements.size()) {
        CompletableFuture<Void> step = Futures.callSafely(this::executeNext);
        if (step.state() != Future.State.SUCCESS) {
          step.whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  statementIndex++;
                  continueRun();
                } else {
                  statements.get(statementIndex).errorUndo().run();
                  completion.completeExceptionally(failure);
                }
              });
          return;
        }
        statementIndex++;
      }
      writeReplies(replies.size());
      completion.complete(null);
    }

    private CompletableFuture<Void> executeNext() {
      Entry entry = statements.get(statementIndex);
      Portal portal = entry.statement().portal();
      writeReplies(entry.replyCount());
      int groupSize = Math.min(groupLimit, statements.size() - statementIndex);
      if (portal.hasGroupResult() || groupSize < 2) {
        return entry.execution().get();
      }
      activity.startStatement(portal.getStatement().getText().sql());
      activity.cancelTimeout();
      return session
          .executeGroup(
              statements.subList(statementIndex, statementIndex + groupSize).stream()
                  .map(Entry::statement)
                  .toList(),
              isBeforeCommit && statementIndex + groupSize == statements.size())
          .thenCompose(
              resultCount -> {
                groupLimit = 2 * resultCount;
                activity.restartStatementTimeout();
                return entry.execution().get();
              });
    }

    private void writeReplies(int endIndex) {
      while (replyIndex < endIndex) {
        replies.get(replyIndex++).run();
      }
    }
  }
}
