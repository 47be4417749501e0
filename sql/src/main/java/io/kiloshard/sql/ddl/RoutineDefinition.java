package io.kiloshard.sql.ddl;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user's function in SQL or PL/pgSQL, as a shard stores it.
 *
 * @param signature the arguments with their defaults, as SQL
 * @param argumentNames of the input arguments; an empty string for one without a name
 * @param argumentPositions of the input arguments among all arguments, counted from 1
 * @param searchPath the function's own setting, if it has one
 * @param userSchemas those for which "$user" in that setting can stand
 */
public record RoutineDefinition(
    long oid,
    String schema,
    String name,
    boolean isPlpgsql,
    boolean isTrigger,
    boolean isDeclaredStable,
    boolean isDeclaredImmutable,
    boolean returnsSet,
    boolean isAggregate,
    boolean isProcedure,
    boolean acceptsRow,
    String source,
    String signature,
    List<String> argumentNames,
    List<Integer> argumentTypes,
    List<Integer> argumentPositions,
    @Nullable String searchPath,
    List<String> userSchemas) {}
