package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.TextFormatCheck;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs PREPARE, EXECUTE and DEALLOCATE, on the same names as the protocol's Parse message. */
final class StatementCommands {
  private static final int[] NO_TYPES = {};

  private StatementCommands() {}

  static CompletableFuture<PreparedQuery> planCommand(
      Session session, Command.StatementCommand command) {
    StatementRegistry statements = session.getStatements();
    return switch (command) {
      case Command.Prepare prepare ->
          LocalQuery.planAction(() -> prepareStatement(session, prepare));
      case Command.Execute execute -> planExecute(session, execute);
      case Command.Deallocate(var name) ->
          name == null
              ? LocalQuery.planAction("DEALLOCATE ALL", statements::removeNamedStatements)
              : LocalQuery.planAction(
                  "DEALLOCATE",
                  () -> {
                    statements.getStatement(name);
                    statements.removeStatement(name);
                  });
    };
  }

  private static CompletableFuture<String> prepareStatement(
      Session session, Command.Prepare command) {
    // A parameter's description keeps a domain, whereas a column's has the base type.
    List<String> casts =
        IntStream.range(0, command.typeNames().size())
            .mapToObj(index -> "$" + (index + 1) + "::" + command.typeNames().get(index))
            .toList();
    return ExpressionList.prepare(session, casts, NO_TYPES)
        .thenCompose(
            expressions ->
                session.prepareStatement(
                    StatementText.parseStatement(command.sql()),
                    clearUnknownTypes(command, expressions.getDescription().parameterTypes())))
        .thenCompose(statement -> statement.confirmParameterTypes(session))
        .thenApply(
            statement -> {
              session.getStatements().addStatement(command.name(), statement);
              return "PREPARE";
            });
  }

  /** The type "unknown" is inferred from the statement, whereas a select list makes it text. */
  private static int[] clearUnknownTypes(Command.Prepare command, int[] types) {
    return IntStream.range(0, types.length)
        .map(
            index ->
                Lexer.tokenize(command.typeNames().get(index)).getLast().is("unknown")
                    ? TypeOids.UNSPECIFIED
                    : types[index])
        .toArray();
  }

  /** Text can lose digits or a time zone, but a user-defined type's binary form may hold OIDs. */
  private static short[] selectExactFormats(int[] types) {
    short[] formats = new short[types.length];
    for (int index = 0; index < types.length; index++) {
      formats[index] =
          TypeOids.isUserDefined(types[index]) ? Parameters.TEXT_FORMAT : Parameters.BINARY_FORMAT;
    }
    return formats;
  }

  /**
   * An untyped literal or row takes the parameter's type, so it has no type of its own to check.
   */
  private static String formatArgument(
      String argument, String typeName, int typeOid, boolean printsExactly) {
    List<Token> tokens = Lexer.tokenize(argument);
    boolean isUntyped =
        tokens.getFirst().is("(")
            || tokens.getFirst().is("row")
            || (tokens.size() == 1
                && tokens.getFirst().kind() != TokenKind.NUMBER
                && !tokens.getFirst().is("true")
                && !tokens.getFirst().is("false"));
    String value =
        isUntyped
            ? argument
            : "kiloshard.check_assignable(%s, %s)"
                .formatted(argument, SqlText.quoteLiteral(typeName));
    if (!TypeOids.isUserDefined(typeOid)) {
      return "(" + value + ")::" + typeName;
    }
    // Such a value is bound as text. A cast to a domain would truncate a long string.
    boolean isLiteral =
        tokens.size() == 1 && !tokens.getFirst().isIdentifier() || tokens.getFirst().is("null");
    if (isUntyped && (printsExactly || isLiteral)) {
      return "(" + value + ")::text";
    }
    String assigned =
        "kiloshard.assign_value((SELECT NULL::%s WHERE false), %s)".formatted(typeName, value);
    return printsExactly ? assigned : ExactText.formatExactValue(assigned);
  }

  private static CompletableFuture<PreparedQuery> planExecute(
      Session session, Command.Execute command) {
    ClientStatement statement = session.getStatements().getStatement(command.name());
    if (statement.getText().command() instanceof Command.Execute) {
      throw SqlException.unsupported(
          "EXECUTE of a prepared EXECUTE is not supported", "Execute the inner statement.");
    }
    Description description = statement.pinDescription();
    int[] parameterTypes = statement.getParameterTypes();
    if (command.arguments().size() != parameterTypes.length) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "wrong number of parameters for prepared statement \"" + command.name() + '"');
    }
    short[] formats = selectExactFormats(parameterTypes);
    return statement
        .loadParameterTypeNames(session)
        .thenApply(
            typeNames ->
                IntStream.range(0, typeNames.size())
                    .mapToObj(
                        index ->
                            formatArgument(
                                command.arguments().get(index),
                                typeNames.get(index),
                                parameterTypes[index],
                                TextFormatCheck.printsExactly(session.getSettings())))
                    .toList())
        .thenCompose(casts -> ExpressionList.prepare(session, casts, NO_TYPES))
        .thenApply(
            arguments ->
                new LocalQuery(
                    new Description(NO_TYPES, description.fields()),
                    parameters ->
                        arguments
                            .evaluateArguments(Parameters.EMPTY.withResultFormats(formats))
                            .thenCompose(
                                values ->
                                    statement.execute(
                                        session,
                                        new Parameters(
                                            formats, values, parameters.resultFormats())))));
  }
}
