package io.kiloshard.bench.data;

import java.util.Locale;

/** The main job, or the same job as applications really send it. */
public enum Variant {
  STANDARD,
  /** The standard mix on {@link #SMALL_POOL_SIZE} connections. */
  SMALL_POOL,
  /** Orders are interactive transactions that also write items and stock. */
  CHECKOUT,
  /** Half of the checkouts are for a few products. */
  HOT_STOCK,
  /** Many small merchants, filtered pages, and lookups by a unique order number. */
  LONG_TAIL,
  /** Checkouts and the long tail, beside a continuous report. */
  MARKETPLACE;

  public static final int SMALL_POOL_SIZE = 64;

  public boolean hasCheckout() {
    return this == CHECKOUT || this == HOT_STOCK || this == MARKETPLACE;
  }

  public boolean hasLongTail() {
    return this == LONG_TAIL || this == MARKETPLACE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
