package io.kiloshard.agent.runtime;

/** The former name of {@link io.kiloshard.core.postgres.Queries}. */
public final class Queries extends io.kiloshard.core.postgres.Queries {
  private Queries() {}
}
