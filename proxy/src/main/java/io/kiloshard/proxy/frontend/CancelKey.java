package io.kiloshard.proxy.frontend;

/**
 * The BackendKeyData of a session. The high bits of {@code processId} are the index of its proxy,
 * which makes it unique in the cluster.
 */
record CancelKey(int processId, int secretKey) {}
