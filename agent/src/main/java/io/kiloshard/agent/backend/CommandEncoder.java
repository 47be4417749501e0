package io.kiloshard.agent.backend;

import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.pgwire.client.FrontendMessages;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Encodes the exchanges of one backend, and tracks which statements it has prepared. */
final class CommandEncoder {
  private static final int MAX_PREPARED_COUNT = 256;

  private static final Set<ShardStatement.Access> PLANNED_ACCESSES =
      Set.of(
          ShardStatement.Access.READ,
          ShardStatement.Access.BATCHED_WRITE,
          ShardStatement.Access.WRITE);

  /** In order of last use. */
  private final LinkedHashMap<ShardStatement, String> preparedNames =
      new LinkedHashMap<>(16, 0.75f, true);

  /** The commands of the current exchange that sent a Parse message. */
  private final List<Command> parsingCommands = new ArrayList<>();

  private final List<String> obsoleteStatementNames = new ArrayList<>();
  private final List<String> obsoletePortalNames = new ArrayList<>();
  private long lastStatementNumber;

  /** With {@code staysOpen}, the exchange ends with Flush instead of Sync. */
  void encodeExchange(ByteBuf output, List<Command> commands, boolean staysOpen) {
    // These come first, where no earlier error can make PostgreSQL skip them.
    while (!obsoleteStatementNames.isEmpty()) {
      FrontendMessages.writeCloseStatement(output, obsoleteStatementNames.removeLast());
    }
    while (!obsoletePortalNames.isEmpty()) {
      FrontendMessages.writeClosePortal(output, obsoletePortalNames.removeLast());
    }
    for (Command command : commands) {
      encodeCommand(output, command);
      if (command.endsSegment) {
        FrontendMessages.writeSync(output);
      }
    }
    if (staysOpen) {
      FrontendMessages.writeFlush(output);
    } else {
      FrontendMessages.writeSync(output);
    }
  }

  /** Forgets the statements whose Parse message failed or was skipped. */
  void endExchange() {
    for (Command command : parsingCommands) {
      if (!command.isParsed && !command.unnamed) {
        preparedNames.remove(command.statement);
      }
    }
    parsingCommands.clear();
  }

  /** Returns the last used statements that are planned. */
  List<ShardStatement> listRecentStatements(int maxCount) {
    return preparedNames.sequencedKeySet().reversed().stream()
        .filter(statement -> PLANNED_ACCESSES.contains(statement.access()))
        .limit(maxCount)
        .toList();
  }

  void closePortalLater(int portalId) {
    obsoletePortalNames.add(formatPortalName(portalId));
  }

  void invalidateStatements(Predicate<ShardStatement> isAffected) {
    preparedNames
        .entrySet()
        .removeIf(
            entry ->
                isAffected.test(entry.getKey()) && obsoleteStatementNames.add(entry.getValue()));
  }

  private void encodeCommand(ByteBuf output, Command command) {
    String portalName = formatPortalName(command.portalId);
    if (command.statement != null) {
      String statementName = prepareStatement(output, command, command.statement);
      if (command.describeOnly) {
        FrontendMessages.writeDescribeStatement(output, statementName);
        return;
      }
      if (command.bindListener != null) {
        // The unnamed portal of a finished query keeps its snapshot.
        FrontendMessages.writeClosePortal(output, "");
      }
      FrontendMessages.writeBind(output, portalName, statementName, command.parameters);
      if (command.bindListener != null) {
        FrontendMessages.writeFlush(output);
      }
    }
    if (command.rowLimit == ShardCall.NO_ROWS) {
      // Execute cannot request zero rows. The RowDescription ends the command instead.
      FrontendMessages.writeDescribePortal(output, portalName);
      return;
    }
    FrontendMessages.writeExecute(output, portalName, command.rowLimit);
    if (command.copyData != null) {
      FrontendMessages.writeCopyData(output, command.copyData);
      FrontendMessages.writeCopyDone(output);
    }
  }

  private String prepareStatement(ByteBuf output, Command command, ShardStatement statement) {
    String name = "";
    if (!command.unnamed) {
      name = preparedNames.get(statement);
      if (name != null) {
        return name;
      }
      if (preparedNames.size() == MAX_PREPARED_COUNT) {
        obsoleteStatementNames.add(preparedNames.pollFirstEntry().getValue());
      }
      name = "s" + ++lastStatementNumber;
      preparedNames.put(statement, name);
    }
    command.isParsed = false;
    parsingCommands.add(command);
    FrontendMessages.writeParse(output, name, statement.sql(), statement.parameterTypes());
    return name;
  }

  private static String formatPortalName(int portalId) {
    return portalId == 0 ? "" : "p" + portalId;
  }
}
