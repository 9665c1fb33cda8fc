package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.replication.Replication;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.StorageEngine;
import java.util.function.Consumer;

/**
 * The identity of a node, and the interfaces through which it uses its machine.
 *
 * @param self this node's address and zone, as its configuration states them
 * @param foundingMap the map before the metadata group's first entry
 * @param foundsCluster whether an empty node calls {@link Topology#foundCluster} by itself
 * @param mapListener gets each map before any message goes to a node that it adds
 */
public record NodeResources(
    ClusterNode self,
    ClusterMap foundingMap,
    boolean foundsCluster,
    Environment environment,
    NodeMemory memory,
    Transport transport,
    StorageEngine storage,
    Replication replication,
    Consumer<ClusterMap> mapListener) {

  public int getId() {
    return self.getId();
  }
}
