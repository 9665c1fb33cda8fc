package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A store on the heap, for tests and short-lived tools. Nothing survives the process. Its content
 * survives {@link #close}, so opening it again simulates a restart.
 */
public final class MemoryStore implements DeviceStore {
  private final NavigableMap<Long, OutboxEntry> entries = new TreeMap<>();
  private final List<ByteString> stagedChunks = new ArrayList<>();
  private final Map<String, MemoryStore> storesBySubject = new HashMap<>();
  private final AttachmentStorage attachments = new MemoryAttachments();
  private MemoryReplica replica = new MemoryReplica();
  private DeviceState state = DeviceState.getDefaultInstance();

  @Override
  public @Nullable Node findNode(NodeId id) {
    return replica.findNode(id);
  }

  @Override
  public @Nullable Node findChild(NodeId parent, String name) {
    return replica.findChild(parent, name);
  }

  @Override
  public List<Node> getChildren(NodeId parent) {
    return replica.getChildren(parent);
  }

  @Override
  public DeviceState readState() {
    return state;
  }

  @Override
  public List<OutboxEntry> readEntries(long firstSequence, int maxCount) {
    return entries.tailMap(firstSequence).values().stream()
        .limit(maxCount)
        .collect(Collectors.toList());
  }

  @Override
  public @Nullable OutboxEntry findEntry(long nonce) {
    return entries.descendingMap().values().stream()
        .filter(entry -> entry.transaction().getId().getNonce() == nonce)
        .findFirst()
        .orElse(null);
  }

  @Override
  public void writeEntries(DeviceState newState, List<OutboxEntry> newEntries) {
    newEntries.forEach(entry -> entries.put(entry.sequence(), entry));
    state = newState;
  }

  @Override
  public void deleteEntries(List<Long> sequences) {
    sequences.forEach(entries::remove);
  }

  @Override
  public void stageChunks(DeviceState newState, List<ByteString> chunks) {
    stagedChunks.addAll(chunks);
    state = newState;
  }

  @Override
  public void discardStagedChunks(DeviceState newState) {
    stagedChunks.clear();
    state = newState;
  }

  @Override
  public void applyDownload(
      DeviceState newState, List<ByteString> lastChunks, boolean clearsReplica) {
    List<ByteString> chunks = new ArrayList<>(stagedChunks);
    chunks.addAll(lastChunks);
    if (clearsReplica || !chunks.isEmpty()) {
      // A corrupt chunk throws partway, so the download goes to a copy.
      MemoryReplica copy = new MemoryReplica(replica);
      copy.applyChunks(chunks, clearsReplica);
      replica = copy;
    }
    discardStagedChunks(newState);
  }

  @Override
  public AttachmentStorage findAttachmentStorage() {
    return attachments;
  }

  @Override
  public DeviceStore openSubjectStore(String subject) {
    return storesBySubject.computeIfAbsent(subject, key -> new MemoryStore());
  }

  @Override
  public void close() {}
}
