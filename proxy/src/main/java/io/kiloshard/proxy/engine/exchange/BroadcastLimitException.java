package io.kiloshard.proxy.engine.exchange;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ExchangeLimits;

/** A task would exceed an agent's memory because of the rows that every task receives. */
public final class BroadcastLimitException extends SqlException {
  private static final long serialVersionUID = 1;

  BroadcastLimitException(ExchangeLimits limits) {
    super(limits.createMemoryError().getFields());
  }
}
