package io.kiloshard.id;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.rpc.ControlClient;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls the witnesses of one server number. */
record RpcWitnessClient(ControlClient client, int serverNumber)
    implements SuccessionFence.WitnessClient {
  private static final int TIMEOUT_MILLIS = 2000;

  @Override
  public CompletableFuture<Boolean> confirmHolder(Address witness, long generation) {
    var claim = new HolderWitness.Claim(serverNumber, generation);
    return client
        .callAsync(
            witness.toSocketAddress(),
            HolderWitness.METHOD,
            claim,
            Boolean.class,
            Duration.ofMillis(TIMEOUT_MILLIS))
        .exceptionallyAsync(
            failure -> {
              // The next process at that address reads the generation from ZooKeeper.
              if (isStopped(witness)) {
                return false;
              }
              throw SqlException.from(failure);
            },
            Thread::startVirtualThread);
  }

  private static boolean isStopped(Address witness) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(witness.host(), witness.port()), TIMEOUT_MILLIS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }
}
