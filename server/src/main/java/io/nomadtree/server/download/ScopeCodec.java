package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Scope;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Encodes a {@link Scope} as a protobuf field. That of a whole subtree has no content, and one in
 * the codec's table only its index. Immutable.
 */
final class ScopeCodec {
  /** A codec with a table, and the digest that both ends must agree on. */
  record Table(ScopeCodec codec, ByteString digest) {}

  static final ScopeCodec INLINE = new ScopeCodec();

  private static final int IS_STUB_FIELD = 1;
  private static final int DEPTH_FIELD = 2;
  private static final int CHILD_NAME_FIELD = 3;
  private static final int CHILD_SCOPE_FIELD = 4;
  private static final int TABLE_INDEX_FIELD = 5;

  private final List<Scope> table = new ArrayList<>();
  private final Map<Scope, Integer> indexesByScope = new HashMap<>();

  private ScopeCodec() {}

  /** The table has each scope with named children at or below {@code roots}. */
  static Table createTable(Scope... roots) {
    ScopeCodec codec = new ScopeCodec();
    WireWriter content = new WireWriter(0);
    for (Scope root : roots) {
      codec.addToTable(root);
      INLINE.write(content, CHILD_SCOPE_FIELD, root);
    }
    return new Table(codec, Hashes.computeSha256(content.buildByteString()));
  }

  private void addToTable(Scope scope) {
    if (!scope.namedChildren().isEmpty()
        && indexesByScope.putIfAbsent(scope, table.size()) == null) {
      table.add(scope);
      scope.namedChildren().values().forEach(this::addToTable);
    }
  }

  void write(WireWriter output, int fieldNumber, Scope scope) {
    WireWriter content = new WireWriter(0);
    Integer index = table.isEmpty() ? null : indexesByScope.get(scope);
    if (index != null) {
      output.addField(fieldNumber, content.addVarint(TABLE_INDEX_FIELD, index));
      return;
    }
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
  Scope read(WireReader field) {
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
        case TABLE_INDEX_FIELD -> {
          return table.get((int) input.getScalar());
        }
        default -> {
          children = children.isEmpty() ? new TreeMap<>() : children;
          children.put(name, read(input));
        }
      }
    }
    return new Scope(carriesFields, depth, children);
  }
}
