package io.kiloshard.proxy.frontend;

import io.kiloshard.core.shard.SpoolFile;
import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/** What all connections of a SQL port share. A {@code tls} context makes TLS mandatory. */
record ListenerContext(
    @Nullable SslContext tls,
    Credentials credentials,
    ConnectionRegistry connections,
    CancelRouter cancelRouter,
    StatementMetrics metrics,
    MessageBudget messageBudget,
    SpoolFile.Storage spoolStorage) {}
