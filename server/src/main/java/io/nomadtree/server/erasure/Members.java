package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ErasureDocument;
import java.util.List;

/**
 * The nodes of an erasure at one timestamp.
 *
 * @param predecessors the tops of the members outside the target: merged duplicates, and the
 *     originals of copies
 * @param unknownFields the requested fields that no member has ever had
 */
public record Members(
    ErasureDocument document, List<NodeId> predecessors, List<String> unknownFields) {}
