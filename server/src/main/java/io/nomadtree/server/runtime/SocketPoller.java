package io.nomadtree.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.function.Consumer;

/** The selector that the workers of a {@link SystemEnvironment} poll in turn. Thread-safe. */
public final class SocketPoller implements WorkerPool.Poller {
  private final Selector selector;
  private final Consumer<Runnable> taskRunner;

  /** {@code taskRunner} runs one task on the calling thread, and must not throw. */
  SocketPoller(Consumer<Runnable> taskRunner) {
    this.taskRunner = taskRunner;
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Calls {@code handler} while {@code channel} is readable, or ready for another operation of the
   * returned key. Handlers never overlap, and must not block.
   */
  public SelectionKey register(SelectableChannel channel, Runnable handler)
      throws ClosedChannelException {
    SelectionKey key = channel.register(selector, SelectionKey.OP_READ, handler);
    wakeUp();
    return key;
  }

  /** Makes a changed key or a closed channel take effect. */
  @Override
  public void wakeUp() {
    selector.wakeup();
  }

  @Override
  public void poll(boolean blocks) {
    taskRunner.accept(
        () -> {
          Consumer<SelectionKey> dispatcher = key -> ((Runnable) key.attachment()).run();
          try {
            var _ = blocks ? selector.select(dispatcher) : selector.selectNow(dispatcher);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  void close() throws IOException {
    selector.close();
  }
}
