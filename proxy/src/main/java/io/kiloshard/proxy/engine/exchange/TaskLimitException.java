package io.kiloshard.proxy.engine.exchange;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ExchangeLimits;

/** A join's task would exceed an agent's memory, which another plan may avoid. */
public final class TaskLimitException extends SqlException {
  private static final long serialVersionUID = 1;

  TaskLimitException(ExchangeLimits limits) {
    super(limits.createMemoryError().getFields());
  }
}
