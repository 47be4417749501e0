package io.kiloshard.core.catalog;

/**
 * A view, which proxies replace by its query before they plan a statement.
 *
 * @param query SQL whose meaning depends on no session setting
 */
public record View(TableName name, String query) {}
