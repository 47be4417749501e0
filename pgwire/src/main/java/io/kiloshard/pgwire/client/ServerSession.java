package io.kiloshard.pgwire.client;

import io.netty.channel.Channel;
import java.util.Map;

/**
 * An authenticated connection that is ready for a query. Its owner adds the inbound handlers.
 *
 * @param parameters the values that the server reported at start-up
 */
public record ServerSession(
    Channel channel, int pid, int secretKey, Map<String, String> parameters) {}
