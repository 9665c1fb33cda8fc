package io.nomadtree.client.state;

import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The stores of the token subjects that share one device. Each has its own home key, outbox and
 * replica, so no subject uploads or reads another's. The first subject owns the store that the
 * application opened. Not thread-safe.
 */
final class SubjectStores implements AutoCloseable {
  /** One subject's store, and the queue of its transactions. */
  record SubjectStore(DeviceStore store, Outbox outbox) {
    SubjectStore(DeviceStore store) {
      this(store, new Outbox(store));
    }

    String getSubject() {
      return store.readState().getSubject();
    }

    void updateState(UnaryOperator<DeviceState.Builder> change) {
      DeviceState state = change.apply(store.readState().toBuilder()).build();
      if (!state.equals(store.readState())) {
        store.writeEntries(state, List.of());
      }
    }
  }

  private final SubjectStore first;
  private final Map<String, SubjectStore> othersBySubject = new HashMap<>();
  private SubjectStore current;

  /** Selects {@code subject}, or if it is empty, the subject that used the device last. */
  SubjectStores(DeviceStore store, String subject) {
    first = new SubjectStore(store);
    current = first;
    String lastSubject = store.readState().getLastSubject();
    if (!trySwitch(subject.isEmpty() ? lastSubject : subject)) {
      first.updateState(DeviceState.Builder::clearLastSubject);
    }
  }

  SubjectStore getCurrent() {
    return current;
  }

  /** Returns whether an open store of another subject than that of {@code own} has the key. */
  boolean isHomeKeyOfOther(SubjectStore own, long homeKey) {
    return Stream.concat(Stream.of(first), othersBySubject.values().stream())
        .anyMatch(other -> !other.equals(own) && other.store().readState().getHomeKey() == homeKey);
  }

  /** Returns the store of {@code subject}, or the current one if {@code subject} is empty. */
  SubjectStore getStore(String subject) {
    if (subject.isEmpty()) {
      return current;
    }
    return subject.equals(first.getSubject())
        ? first
        : othersBySubject.computeIfAbsent(subject, this::openStore);
  }

  /**
   * Selects the store of {@code subject} unless that is empty, and returns whether it is another.
   */
  boolean trySwitch(String subject) {
    if (subject.isEmpty() || subject.equals(current.getSubject())) {
      return false;
    }
    if (first.getSubject().isEmpty()) {
      first.updateState(state -> state.setSubject(subject));
      return false;
    }
    boolean isFirst = subject.equals(first.getSubject());
    SubjectStore next = getStore(subject);
    first.updateState(state -> state.setLastSubject(isFirst ? "" : subject));
    current = next;
    return true;
  }

  @Override
  public void close() {
    try {
      othersBySubject.values().forEach(other -> other.store().close());
    } finally {
      first.store().close();
    }
  }

  /** A new store starts with the current one's subscriptions. */
  private SubjectStore openStore(String subject) {
    DeviceStore store = first.store().openSubjectStore(subject);
    try {
      SubjectStore opened = new SubjectStore(store);
      if (opened.getSubject().isEmpty()) {
        opened.updateState(
            state ->
                state
                    .setSubject(subject)
                    .addAllSubscriptions(current.store().readState().getSubscriptionsList()));
      }
      return opened;
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }
}
