package io.kiloshard.proxy.engine;

import io.kiloshard.core.error.SqlException;

/** A query's plan would lock rows that the client has not fetched yet. */
public final class PartialFetchException extends SqlException {
  private static final long serialVersionUID = 1L;

  PartialFetchException() {
    super(
        SqlException.unsupported(
                "fetching part of a FOR UPDATE or FOR SHARE query with ORDER BY, LIMIT, OFFSET or a subquery is not supported across shards",
                "Read the whole result without a cursor or fetch size, and bound it with LIMIT.")
            .getFields());
  }
}
