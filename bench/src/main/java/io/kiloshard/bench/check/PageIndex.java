package io.kiloshard.bench.check;

import io.kiloshard.bench.data.KeySequence;

/**
 * The orders of each buyer, or of each merchant: all loaded ones, and the last acknowledged one.
 */
public final class PageIndex {
  /** Never the index of a placed order, since loaded orders come first. */
  static final int NO_ORDER = 0;

  final boolean byMerchant;
  final KeySequence loadedOrders;
  final SparseLongArray lastPlacedOrders = new SparseLongArray();

  PageIndex(boolean byMerchant, KeySequence loadedOrders) {
    this.byMerchant = byMerchant;
    this.loadedOrders = loadedOrders;
  }
}
