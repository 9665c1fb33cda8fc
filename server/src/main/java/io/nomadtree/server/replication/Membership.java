package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import org.jspecify.annotations.Nullable;

/**
 * One replica's knowledge of its group's voters. They change one node at a time, by log entries
 * that take effect when they are appended, and a leader appends one only after the previous one has
 * committed (Ongaro's dissertation, section 4.1). The cluster map and other members can supply a
 * committed configuration that the log lacks. Owned by the group's scheduler.
 */
final class Membership {
  private GroupPlacement placement;
  private GroupConfiguration committed;

  /** The log's last configuration, unless it is known to be committed or superseded. */
  private @Nullable GroupConfiguration pending;

  private long pendingIndex;
  private long configurationEntryCount;

  Membership(GroupPlacement placement) {
    this.placement = placement;
    committed = placement.getConfiguration();
  }

  GroupPlacement getPlacement() {
    return placement;
  }

  int getPreferredLeaderNodeId() {
    return placement.getTargetNodeIds(0);
  }

  GroupConfiguration getCommitted() {
    return committed;
  }

  @Nullable GroupConfiguration getPending() {
    return pending;
  }

  /** Returns the configuration whose majority counts. */
  GroupConfiguration getEffective() {
    return pending == null ? committed : pending;
  }

  /** Returns how many configurations have become pending, including those that were truncated. */
  long getConfigurationEntryCount() {
    return configurationEntryCount;
  }

  boolean isVoter(int nodeId) {
    return getEffective().getVoterNodeIdsList().contains(nodeId);
  }

  void setPlacement(GroupPlacement latest) {
    placement = latest;
    observeCommitted(latest.getConfiguration());
  }

  void observeCommitted(GroupConfiguration configuration) {
    if (configuration.getVersion() > committed.getVersion()) {
      committed = configuration;
      if (pending != null && pending.getVersion() <= configuration.getVersion()) {
        pending = null;
      }
    }
  }

  void observeEntry(long index, Entry entry) {
    if (entry.hasConfiguration()) {
      if (pending != null) {
        observeCommitted(pending);
      }
      if (entry.getConfiguration().getVersion() > committed.getVersion()) {
        pending = entry.getConfiguration();
        pendingIndex = index;
        configurationEntryCount++;
      }
    }
  }

  /** The log now ends at {@code lastIndex}. */
  void observeTruncation(long lastIndex) {
    if (pendingIndex > lastIndex) {
      pending = null;
    }
  }
}
