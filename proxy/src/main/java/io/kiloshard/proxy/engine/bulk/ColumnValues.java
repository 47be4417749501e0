package io.kiloshard.proxy.engine.bulk;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One column of a batch of new rows. {@code reader} takes a row index, and gives null for NULL. */
public record ColumnValues(int typeOid, boolean isBinary, IntFunction<byte @Nullable []> reader) {}
