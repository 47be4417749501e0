package io.kiloshard.agent.escrow;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Runs each listener once, in a later task, so that none sees a state change in progress. */
final class Signal {
  private final Executor eventLoop;
  private List<Runnable> listeners = new ArrayList<>(0);

  Signal(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void notifyListeners() {
    if (!listeners.isEmpty()) {
      List<Runnable> notified = listeners;
      listeners = new ArrayList<>(0);
      eventLoop.execute(() -> notified.forEach(Runnable::run));
    }
  }
}
