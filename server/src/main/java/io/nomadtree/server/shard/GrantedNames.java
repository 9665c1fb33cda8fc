package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.TreePaths;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.FormerName;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.Header;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The erased names that occur in the recorded grants of a shard's devices, which have them anyway.
 * Queued work is authorized by the paths at its base, so the shard remembers which node had such a
 * name until every device has uploaded its work. Thread-safe.
 */
public record GrantedNames(KeyValueStore store) {
  /**
   * Returns the name that {@code header} of {@code node} had before an erasure, if that is known.
   */
  public String getName(NodeId node, Header header) {
    if (!Redaction.isErasedName(node, header.name())) {
      return header.name();
    }
    byte[] key = createKey(node, header.writer().timestamp(), header.writer().operationIndex());
    FormerName stored = Messages.load(FormerName.parser(), store, key);
    return stored == null ? header.name() : stored.getName();
  }

  /** Returns the writes that store those of {@code candidates} which a recorded grant has. */
  public ShardWrites.Builder createPuts(List<FormerName> candidates) {
    Map<String, List<FormerName>> candidatesByName =
        new HashMap<>(
            candidates.stream()
                .collect(Collectors.groupingBy(each -> NodeNames.toNfc(each.getName()))));
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    Messages.forEach(
        DeviceRecord.parser(),
        store,
        ShardKeys.getDevicePrefix(),
        device ->
            listNames(device)
                .map(candidatesByName::remove)
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .forEach(name -> ShardState.addPut(writes, createKey(name), name)));
    return writes;
  }

  /** Returns the writes that delete the names of the nodes that {@code isSelected} accepts. */
  public ShardWrites.Builder createDeletes(Predicate<NodeId> isSelected) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    Messages.forEach(
        FormerName.parser(),
        store,
        KeySpace.GRANTED_NAMES.getPrefix(),
        name -> {
          if (isSelected.test(NodeId.of(name.getNode()))) {
            ShardState.addDelete(writes, createKey(name));
          }
        });
    return writes;
  }

  private static Stream<String> listNames(DeviceRecord device) {
    return device.getGrantsList().stream()
        .map(recorded -> Messages.parse(GrantSet.parser(), recorded.getGrants()))
        .flatMap(
            grants ->
                Stream.of(
                    grants.getReadPathsList(),
                    grants.getAddPathsList(),
                    grants.getWritePathsList()))
        .flatMap(List::stream)
        .flatMap(path -> TreePaths.parse(path).stream())
        .map(NodeNames::toNfc);
  }

  private static byte[] createKey(FormerName name) {
    return createKey(NodeId.of(name.getNode()), name.getTimestamp(), name.getOperationIndex());
  }

  private static byte[] createKey(NodeId node, long timestamp, int operationIndex) {
    return KeySpace.GRANTED_NAMES
        .startKey()
        .addBytes(node.toByteArray())
        .addLong(timestamp)
        .addInt(operationIndex)
        .build();
  }
}
