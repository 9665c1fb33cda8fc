package io.nomadtree.server.auth;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Scope;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.proto.GrantSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rights at one path, as an immutable trie. Start with {@link #of} at the root and descend with
 * {@link #getChild}.
 */
public final class Grants {
  /** Each right includes the ones before it. */
  public enum Right {
    NONE,
    READ,
    ADD,
    WRITE
  }

  private static final Map<Right, Grants> UNIFORM = new EnumMap<>(Right.class);

  static {
    for (Right right : Right.values()) {
      UNIFORM.put(right, new Grants(right));
    }
  }

  /** Null for a leaf. */
  private @Nullable Map<String, Grants> children;

  private Right right;

  /** Only at the root. See {@link Principal#writeNodes}. */
  private Set<NodeId> writeNodes = Set.of();

  private Grants(Right right) {
    this.right = right;
  }

  public static GrantSet toGrantSet(Principal principal) {
    GrantSet.Builder set = GrantSet.newBuilder();
    if (principal.authorPin() != null) {
      set.setAuthorPin(principal.authorPin());
    }
    return set.setAdministrator(principal.isAdministrator())
        .addAllReadPaths(principal.readPaths())
        .addAllAddPaths(principal.addPaths())
        .addAllWritePaths(principal.writePaths())
        .addAllRoles(principal.roles())
        .setIsDelegate(principal.isDelegate())
        .addAllWriteNodes(principal.writeNodes().stream().map(NodeId::toBytes).toList())
        .build();
  }

  /**
   * Returns the {@code registration} of a cursor. {@code grants} is a serialized {@link GrantSet}.
   */
  public static long hashRegistration(String subject, long homeKey, ByteString grants) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(homeKey).putLong(grants.size()).flip());
    digest.update(grants.toByteArray());
    return ByteBuffer.wrap(digest.digest(subject.getBytes(StandardCharsets.UTF_8))).getLong();
  }

  public static Grants of(GrantSet set) {
    Set<NodeId> writeNodes =
        set.getWriteNodesList().stream().map(NodeId::of).collect(Collectors.toSet());
    Grants root =
        create(
            set.getAdministrator() || writeNodes.contains(NodeId.ROOT),
            set.getReadPathsList(),
            set.getAddPathsList(),
            set.getWritePathsList());
    root.writeNodes = writeNodes;
    return root;
  }

  public static Grants of(Principal principal) {
    return create(
        principal.isAdministrator(),
        principal.readPaths(),
        principal.addPaths(),
        principal.writePaths());
  }

  private static Grants create(
      boolean isAdministrator,
      List<String> readPaths,
      List<String> addPaths,
      List<String> writePaths) {
    Grants root = new Grants(isAdministrator ? Right.WRITE : Right.NONE);
    readPaths.forEach(path -> root.grant(path, Right.READ));
    addPaths.forEach(path -> root.grant(path, Right.ADD));
    writePaths.forEach(path -> root.grant(path, Right.WRITE));
    root.inherit(Right.NONE);
    return root;
  }

  private void grant(String path, Right granted) {
    NodeNames.listSpellings(path).forEach(names -> grant(names, granted));
  }

  private void grant(List<String> names, Right granted) {
    Grants position = this;
    for (String name : names) {
      if (position.children == null) {
        position.children = new HashMap<>();
      }
      position = position.children.computeIfAbsent(name, _ -> new Grants(Right.NONE));
    }
    position.raise(granted);
  }

  private void inherit(Right inherited) {
    raise(inherited);
    if (children != null) {
      for (Grants child : children.values()) {
        child.inherit(right);
      }
    }
  }

  private void raise(Right granted) {
    right = allows(granted) ? right : granted;
  }

  public boolean allows(Right needed) {
    return right.compareTo(needed) >= 0;
  }

  public Grants getChild(String name) {
    if (children == null) {
      return this;
    }
    Grants child = children.get(name);
    return child != null ? child : Objects.requireNonNull(UNIFORM.get(right));
  }

  /** Returns the rights at {@code node}, given those at its path. For the root. */
  public Grants addNodeGrant(NodeId node, Grants atPath) {
    return !writeNodes.isEmpty() && writeNodes.contains(node)
        ? Objects.requireNonNull(UNIFORM.get(Right.WRITE))
        : atPath;
  }

  public Grants getDescendant(List<String> names) {
    Grants position = this;
    for (String name : names) {
      position = position.getChild(name);
    }
    return position;
  }

  /** Returns the names of the first readable spelling of {@code path}, or else its own names. */
  public List<String> parseReadablePath(String path) {
    List<List<String>> spellings = NodeNames.listSpellings(path);
    return spellings.stream()
        .filter(names -> getDescendant(names).allows(Right.READ))
        .findFirst()
        .orElse(spellings.getFirst());
  }

  /**
   * Returns subscriptions that cover the readable part of {@code subscriptions}. For the root. Each
   * can yield one for every grant, so it throws as soon as the result exceeds the limit on paths.
   */
  public List<Subscription> narrow(List<Subscription> subscriptions) {
    List<Subscription> narrowed = new ArrayList<>(subscriptions.size());
    int pathCount = 0;
    for (Subscription subscription : subscriptions) {
      for (Subscription part : narrow(subscription)) {
        pathCount = Scope.addPathCount(pathCount, part);
        narrowed.add(part);
      }
    }
    return narrowed;
  }

  private List<Subscription> narrow(Subscription subscription) {
    List<String> path = TreePaths.parse(subscription.getPath());
    Grants position = getDescendant(path);
    if (position.allows(Right.READ)) {
      return List.of(subscription);
    }
    List<Exclusion> exclusions =
        subscription.getExcludedPathsList().stream()
            .map(excluded -> new Exclusion(excluded, TreePaths.parse(excluded)))
            .toList();
    List<Subscription> narrowed = new ArrayList<>();
    position.narrowBelow(subscription, path, Scope.getDepth(subscription), exclusions, narrowed);
    return narrowed;
  }

  private record Exclusion(String path, List<String> names) {}

  private void narrowBelow(
      Subscription subscription,
      List<String> path,
      int depth,
      List<Exclusion> parentExclusions,
      List<Subscription> narrowed) {
    List<Exclusion> exclusions =
        parentExclusions.stream()
            .filter(exclusion -> TreePaths.startsWith(exclusion.names(), path))
            .toList();
    if (exclusions.stream().anyMatch(exclusion -> exclusion.names().equals(path))) {
      return;
    }
    if (allows(Right.READ)) {
      Subscription.Builder part = Subscription.newBuilder().setPath(TreePaths.format(path));
      exclusions.forEach(exclusion -> part.addExcludedPaths(exclusion.path()));
      narrowed.add((subscription.hasDepth() ? part.setDepth(depth) : part).build());
    } else if (depth > 0 && children != null) {
      new TreeMap<>(children)
          .forEach(
              (name, child) ->
                  child.narrowBelow(
                      subscription,
                      Stream.concat(path.stream(), Stream.of(name)).toList(),
                      depth - 1,
                      exclusions,
                      narrowed));
    }
  }
}
