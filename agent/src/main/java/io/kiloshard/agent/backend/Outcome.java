package io.kiloshard.agent.backend;

import io.kiloshard.core.error.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * How an exchange ended.
 *
 * @param completedCount the index of the command that failed. It equals the number of commands on
 *     success, and when the implicit commit failed
 */
public record Outcome(int completedCount, @Nullable SqlException error) {}
