package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.proxy.routing.RoutedStatement;

/** A portal that has not run, with the calls that it needs under {@code catalog}. */
public record DeferredStatement(Portal portal, RoutedStatement routed, Catalog catalog) {}
