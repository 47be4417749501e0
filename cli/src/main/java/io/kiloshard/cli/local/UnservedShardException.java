package io.kiloshard.cli.local;

import java.io.IOException;

/** All nodes run, but an agent does not serve one of its shards. The other shards serve. */
public final class UnservedShardException extends IOException {
  private static final long serialVersionUID = 1;

  UnservedShardException(String message) {
    super(message);
  }
}
