package io.kiloshard.sql.copy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A COPY FROM STDIN or COPY TO STDOUT.
 *
 * @param tableName the parts of the qualified name; empty when {@code query} is the source
 * @param columns empty without a column list
 */
public record CopyStatement(
    boolean isInput,
    List<String> tableName,
    List<String> columns,
    @Nullable String query,
    CopyOptions options,
    boolean freezes) {}
