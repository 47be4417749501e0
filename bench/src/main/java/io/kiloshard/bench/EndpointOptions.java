package io.kiloshard.bench;

import io.kiloshard.bench.data.Endpoint;
import java.util.List;
import picocli.CommandLine.Option;

/** The endpoints of the system under test. */
final class EndpointOptions {
  @Option(
      names = "--url",
      split = "[,\\s]+",
      splitSynopsisLabel = ",",
      required = true,
      defaultValue = "${env:KILOSHARD_URL}",
      paramLabel = "URL",
      description =
          "postgresql://user:password@host:port/database; repeatable. Default: $KILOSHARD_URL.")
  private List<String> urls;

  List<Endpoint> getEndpoints() {
    return urls.stream().map(Endpoint::parse).toList();
  }
}
