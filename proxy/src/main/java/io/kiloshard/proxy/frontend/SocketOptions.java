package io.kiloshard.proxy.frontend;

import io.kiloshard.proxy.session.setting.SettingValues;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.HashMap;
import java.util.Map;

/** Applies a session's TCP parameters to its socket, as PostgreSQL does on Linux. */
final class SocketOptions {
  private static final Map<String, ChannelOption<Integer>> OPTIONS =
      Map.of(
          "tcp_keepalives_count", EpollChannelOption.TCP_KEEPCNT,
          "tcp_keepalives_idle", EpollChannelOption.TCP_KEEPIDLE,
          "tcp_keepalives_interval", EpollChannelOption.TCP_KEEPINTVL,
          "tcp_user_timeout", EpollChannelOption.TCP_USER_TIMEOUT);

  private final Channel channel;

  /** The system's values of the options that are overridden now. A parameter of 0 restores one. */
  private final Map<String, Integer> systemValues = new HashMap<>();

  SocketOptions(Channel channel) {
    this.channel = channel;
  }

  void applySettings(SettingValues settings) {
    if (channel.isActive()) {
      OPTIONS.forEach(
          (name, option) -> applyValue(name, option, Integer.parseInt(settings.getValue(name))));
    }
  }

  private void applyValue(String name, ChannelOption<Integer> option, int value) {
    if (value != 0) {
      systemValues.computeIfAbsent(name, _ -> channel.config().getOption(option));
      channel.config().setOption(option, value);
    } else if (systemValues.containsKey(name)) {
      channel.config().setOption(option, systemValues.remove(name));
    }
  }
}
