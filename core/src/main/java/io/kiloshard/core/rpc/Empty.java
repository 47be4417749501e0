package io.kiloshard.core.rpc;

/** The request or reply of a control method that carries no data. */
public record Empty() {}
