package io.nomadtree.server.download;

import io.nomadtree.core.Scope;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** Encodes a {@link Scope} as a protobuf field. That of a whole subtree has no content. */
final class ScopeCodec {
  private static final int IS_STUB_FIELD = 1;
  private static final int DEPTH_FIELD = 2;
  private static final int CHILD_NAME_FIELD = 3;
  private static final int CHILD_SCOPE_FIELD = 4;

  private ScopeCodec() {}

  static void write(WireWriter output, int fieldNumber, Scope scope) {
    WireWriter content = new WireWriter(0);
    if (!scope.carriesFields()) {
      content.addVarint(IS_STUB_FIELD, 1);
    }
    if (scope.depth() != Scope.UNLIMITED_DEPTH) {
      content.addVarint(DEPTH_FIELD, scope.depth());
    }
    scope
        .namedChildren()
        .forEach(
            (name, child) -> {
              content.addField(CHILD_NAME_FIELD, name.getBytes(StandardCharsets.UTF_8));
              write(content, CHILD_SCOPE_FIELD, child);
            });
    output.addField(fieldNumber, content.buildByteString());
  }

  /** {@code field} is positioned on a field from {@link #write}. */
  static Scope read(WireReader field) {
    if (field.getLength() == 0) {
      return Scope.ALL;
    }
    boolean carriesFields = true;
    int depth = Scope.UNLIMITED_DEPTH;
    SortedMap<String, Scope> children = Collections.emptySortedMap();
    String name = "";
    for (WireReader input = field.openMessage(); input.nextField(); ) {
      switch (input.getNumber()) {
        case IS_STUB_FIELD -> carriesFields = false;
        case DEPTH_FIELD -> depth = (int) input.getScalar();
        case CHILD_NAME_FIELD -> name = input.getText();
        default -> {
          children = children.isEmpty() ? new TreeMap<>() : children;
          children.put(name, read(input));
        }
      }
    }
    return new Scope(carriesFields, depth, children);
  }
}
