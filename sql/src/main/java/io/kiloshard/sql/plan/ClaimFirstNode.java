package io.kiloshard.sql.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inserts one row without a cross-shard transaction. Its claims are committed first, so that they
 * and the row can share commits with other clients. See journal/global-unique-keys.md.
 *
 * @param keyValues one entry for each key of {@code general}
 * @param insert returns one more column. Its added parameters are the claims' token, the shard key,
 *     the texts of {@code keyValues} and the catalog version. It fails with {@link #INVALID_TOKEN}
 *     if the row has other values, if another writer has revoked the token, or if the catalog is
 *     newer
 * @param lockingInsert the same, which locks the token before the row enters any index. It is null
 *     under ON CONFLICT, where a waiting INSERT holds no key
 * @param general the plan for a transaction that already uses a shard, and for a key that already
 *     has a claim
 */
public record ClaimFirstNode(
    KeyValues shardKey,
    List<KeyValues> keyValues,
    PlanNode insert,
    @Nullable DeferredPlan lockingInsert,
    ClaimKeysNode general)
    implements UniqueKeyNode {
  public static final String INVALID_TOKEN = "KS001";
}
