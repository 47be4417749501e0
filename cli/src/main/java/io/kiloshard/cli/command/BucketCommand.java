package io.kiloshard.cli.command;

import io.kiloshard.controller.admin.AdminRequests.MoveBucket;
import io.kiloshard.controller.admin.AdminRequests.UnpinBucket;
import io.kiloshard.controller.status.ClusterStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bucket", description = "Move or unpin one bucket.")
final class BucketCommand {
  @Command(name = "move", description = "Move a bucket to a shard and wait until it is there.")
  void moveBucket(
      @Parameters(paramLabel = "BUCKET") int bucket,
      @Option(names = "--to", paramLabel = "SHARD", required = true) String target,
      @Option(
              names = "--pin",
              description =
                  "Keep plans from moving the bucket, and from adding buckets to a shard that has only pinned ones.")
          boolean pin,
      @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      job.getController().sendRequest(MoveBucket.METHOD, new MoveBucket(bucket, target, pin));
      ClusterStatus finalStatus =
          job.waitUntil(status -> !status.plan().targetsByBucket().containsKey(bucket));
      if (finalStatus
          .findShard(target)
          .filter(shard -> shard.buckets().contains(bucket))
          .isEmpty()) {
        throw new IOException(
            "another request replaced the move of bucket " + bucket + " to " + target);
      }
      boolean isPinned = finalStatus.plan().pinnedBuckets().contains(bucket);
      options
          .getOutput()
          .printf("bucket %d is on %s%s%n", bucket, target, isPinned ? ", and pinned" : "");
    }
  }

  @Command(name = "unpin", description = "Let plans move a pinned bucket again.")
  void unpinBucket(@Parameters(paramLabel = "BUCKET") int bucket, @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      job.getController().sendRequest(UnpinBucket.METHOD, new UnpinBucket(bucket));
      options.getOutput().printf("bucket %d is not pinned%n", bucket);
    }
  }
}
