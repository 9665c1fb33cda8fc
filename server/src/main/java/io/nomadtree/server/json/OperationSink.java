package io.nomadtree.server.json;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import org.jspecify.annotations.Nullable;

/** The transaction that an {@link OperationParser} builds, on a device or on the server. */
public interface OperationSink {
  /** Returns the node at {@code path} after the operations so far, or throws {@code NOT_FOUND}. */
  NodeId resolvePath(String path);

  /** Returns {@code name} in NFC, unless a child of {@code parent} has exactly that spelling. */
  String selectChildName(NodeId parent, String name);

  /** Adds {@code operation}, and returns the node that an insert or ensure yields. */
  @Nullable NodeId appendOperation(Operation operation);

  /** Adds the {@code attach} operation {@code json}, whose other keys depend on the sink. */
  void appendAttachment(NodeId node, String field, Arguments json);

  /** Returns the random bits of a new placement key. */
  long nextRandomLong();
}
