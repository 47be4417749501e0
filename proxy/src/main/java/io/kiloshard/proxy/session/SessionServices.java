package io.kiloshard.proxy.session;

import io.kiloshard.id.IdClient;
import io.kiloshard.proxy.activity.ActivityGatherer;
import io.kiloshard.proxy.ddl.DdlEngine;
import io.kiloshard.proxy.ddl.TemporarySchemaCleaner;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.notify.NotificationHub;
import io.kiloshard.proxy.session.setting.SettingResolver;
import io.kiloshard.proxy.stream.ReplicationSlots;
import io.kiloshard.proxy.transport.ShardClient;

/** What the sessions of one event loop share. The clients belong to that loop. */
public record SessionServices(
    ShardClient shardClient,
    IdClient idClient,
    QueryEngine queryEngine,
    DdlEngine ddlEngine,
    TemporarySchemaCleaner temporarySchemaCleaner,
    SettingResolver settingResolver,
    ReplicationSlots slots,
    ActivityGatherer activityGatherer,
    NotificationHub notificationHub,
    ResultMemory resultMemory) {}
