package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.commit.PathGrants.Position;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.shard.GrantedNames;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.AccessCheck;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.ChainLink;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.MissingFact;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes operations by the token's grants, on the tree at a pinned base or on the current tree.
 * The first needs no locks on ancestors, and is the usual case.
 *
 * <p>A grant that the pin recorded and the token no longer has is <i>withdrawn</i>. At that base it
 * still authorizes operations that add data, and edits of the author's own pending nodes. Work on
 * those needs no grant at all: the one that allowed their creation can predate the base.
 *
 * <p>The office's retry has a new base, but is authorized at that of the author's first attempt.
 */
final class Authorizer implements AccessCheck {

  private final UploadContext upload;
  private final WorkingTree tree;
  private final TreeOverlay overlay;
  private final Chain chain;
  private final ReadSet facts;
  private final ReadRequests needs;
  private final PathGrants atCommit;

  /** The token's grants as of the upload's arrival. It decides only how a commit is labelled. */
  private final PathGrants atArrival;

  private final CurrentAncestors ancestors;
  private final GrantedNames grantedNames;

  private PinnedGrants pinned = PinnedGrants.NONE;

  /** The token's grants on the tree at the base. Null if no pin covers the base. */
  private @Nullable PathGrants currentAtBase;

  /** The recorded grants on the tree at the base. Null also if they equal the token's. */
  private @Nullable PathGrants recordedAtBase;

  /** The token's and the recorded grants on the tree at {@link #pastTimestamp}, or none yet. */
  private List<PathGrants> pastGrants = List.of();

  private long pastTimestamp;
  private long base = -1;
  private int structureVersion;

  /** Of the transaction that last began. A rejected one, whose base can be invalid, does not. */
  private long transactionTimestamp;

  private boolean usedRecordedGrants;
  private boolean isLimitedToOwnWrites;

  Authorizer(
      UploadContext upload,
      WorkingTree tree,
      TreeOverlay overlay,
      Chain chain,
      ReadSet facts,
      ReadRequests needs,
      CurrentAncestors ancestors) {
    this.chain = chain;
    this.upload = upload;
    this.tree = tree;
    this.overlay = overlay;
    this.facts = facts;
    this.needs = needs;
    this.ancestors = ancestors;
    grantedNames = new GrantedNames(upload.state().getStore());
    atCommit =
        new PathGrants(upload.grants(), node -> getLastPosition(node, getCurrentHistory(node)));
    atArrival = new PathGrants(upload.grants(), this::findRecentPosition);
  }

  @SuppressWarnings("ReferenceEquality") // PinnedGrants returns the token's instance if it can.
  void begin(QueuedTransaction queued) {
    transactionTimestamp = chain.getCurrent().timestamp;
    usedRecordedGrants = false;
    long authorizedBase = upload.getAuthorizedBase(queued.base());
    if (authorizedBase != base) {
      base = authorizedBase;
      pinned = upload.getPinnedGrants(base);
      pastGrants = List.of();
      Grants recorded = pinned.grants();
      currentAtBase =
          recorded == null ? null : new PathGrants(upload.grants(), this::getPositionAtBase);
      recordedAtBase =
          recorded == null || recorded == upload.grants()
              ? null
              : new PathGrants(recorded, this::getPositionAtBase);
    }
  }

  @Override
  public long getPinnedBase() {
    return pinned.grants() == null ? 0 : base;
  }

  boolean hasUsedRecordedGrants() {
    return usedRecordedGrants;
  }

  void beginOperation() {
    isLimitedToOwnWrites = false;
  }

  @Override
  public boolean isLimitedToOwnWrites() {
    return isLimitedToOwnWrites;
  }

  @Override
  public void check(NodeId node, String childName, Grants.Right right) {
    if (!allows(node, childName, right)) {
      String target =
          childName.isEmpty() ? "node " + node : "child \"" + childName + "\" of node " + node;
      String problem =
          "the token has no " + right.name().toLowerCase(Locale.ROOT) + " grant on " + target;
      throw pinned.hasEnded()
          ? Failure.createInvalid(
              ErrorCode.HISTORY_PRUNED,
              problem + ", and the grants recorded for the base ended with the device's pin")
          : Failure.createInvalid(ErrorCode.NOT_AUTHORIZED, problem);
    }
  }

  private boolean allows(NodeId node, String childName, Grants.Right right) {
    // A merge can have forwarded the authorized insert of this transaction out of the grants.
    return isGrantedAtBase(node, childName, right)
        || atCommit.allows(node, childName, right)
        || isInsertedByCurrentTransaction(node)
        || isAllowedAsOwnPendingNode(node, right);
  }

  @Override
  public boolean allowsAtBase(NodeId node, String childName, Grants.Right right) {
    return isGrantedAtBase(node, childName, right) || isAllowedAsOwnPendingNode(node, right);
  }

  @Override
  public boolean allowsRead(NodeId node) {
    if (upload.isRevoked()) {
      return false;
    }
    // A node that has never existed has no path, which any operation on it shows.
    if (upload.grants().allows(Grants.Right.READ) || tree.getHistory(node).isEmpty()) {
      return true;
    }
    clearStaleMemos();
    if (transactionTimestamp != chain.getCurrent().timestamp) {
      return atCommit.allows(node, "", Grants.Right.READ);
    }
    boolean hadUsedRecordedGrants = usedRecordedGrants;
    try {
      return allows(node, "", Grants.Right.READ);
    } finally {
      usedRecordedGrants = hadUsedRecordedGrants;
    }
  }

  @Override
  public boolean allowsUnseenMerge(NodeId mergedNode, String childName, Grants.Right right) {
    return pinned.grants() != null && allows(mergedNode, childName, right);
  }

  /**
   * Returns whether the token, or the grants that its pin recorded for the base, may read {@code
   * child}, which was {@code name} below {@code parent}, on the tree at {@code timestamp}.
   */
  boolean allowsPastRead(NodeId child, NodeId parent, String name, long timestamp) {
    String grantedName =
        Redaction.isErasedName(child, name)
            ? grantedNames.getName(child, getPastHeader(child, timestamp))
            : name;
    if (pastGrants.isEmpty() || timestamp != pastTimestamp) {
      Function<NodeId, @Nullable Position> positions =
          node -> toPosition(node, getPastHeader(node, timestamp));
      pastTimestamp = timestamp;
      PathGrants current = new PathGrants(upload.grants(), positions);
      Grants recorded = pinned.grants();
      pastGrants =
          recorded == null
              ? List.of(current)
              : List.of(current, new PathGrants(recorded, positions));
    }
    for (int i = 0; i < pastGrants.size(); i++) {
      if (pastGrants.get(i).allows(parent, grantedName, Grants.Right.READ)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the header that an ancestor of a pinned node had at {@code timestamp}. */
  Header getPastHeader(NodeId node, long timestamp) {
    NodeHistory history = getAncestorHistory(node, timestamp);
    Header header = history.getAt(timestamp);
    if (header != null) {
      return header;
    }
    // A timestamp below the horizon can precede the ancestors that the node had there.
    return history.isEmpty() ? tree.getHeader(node) : history.headers().getFirst();
  }

  NodeHistory getCurrentHistory(NodeId node) {
    return ancestors.getCurrentHistory(node);
  }

  @Override
  public NodeId getLockedParent(NodeId node) {
    NodeHistory history = ancestors.getLockedHistory(node);
    return (history.isEmpty() ? tree.getHeader(node) : history.getLatest()).parent();
  }

  private @Nullable Position findRecentPosition(NodeId node) {
    NodeHistory history = ancestors.findRecentHistory(node);
    return history == null ? null : getLastPosition(node, history);
  }

  private boolean isGrantedAtBase(NodeId node, String childName, Grants.Right right) {
    if (upload.grants().allows(right)) {
      return true;
    }
    clearStaleMemos();
    boolean isTokenGrant = currentAtBase != null && currentAtBase.allows(node, childName, right);
    if (!isTokenGrant && !isAllowedByWithdrawnGrant(recordedAtBase, node, childName, right)) {
      return false;
    }
    try {
      usedRecordedGrants = usedRecordedGrants || !atArrival.allows(node, childName, right);
    } catch (MissingFact _) {
      // The need is recorded, so another evaluation follows. This one goes on to learn its others.
    }
    return true;
  }

  private boolean isAllowedAsOwnPendingNode(NodeId node, Grants.Right right) {
    // The server has chosen the base and the chain of a delegate's upload, so it needs no pin.
    if ((pinned.grants() == null && !upload.claims().getIsDelegate()) || !isOwnPendingNode(node)) {
      return false;
    }
    usedRecordedGrants = true;
    isLimitedToOwnWrites |= right == Grants.Right.WRITE && node.equals(findEditedNode());
    return true;
  }

  private boolean isAllowedByWithdrawnGrant(
      @Nullable PathGrants recorded, NodeId node, String childName, Grants.Right right) {
    // A grant on the root needs no path, but a withdrawn one covers no later nodes.
    if (recorded == null || !recorded.allows(node, childName, right) || !recorded.hasPath(node)) {
      return false;
    }
    NodeId edited = right == Grants.Right.WRITE ? findEditedNode() : null;
    // An own pending destination needs no grant, so a withdrawn one does not limit the operation.
    if (edited == null || (!node.equals(edited) && isOwnPendingNode(node))) {
      return true;
    }
    if (!isOwnPendingNode(edited)) {
      return false;
    }
    isLimitedToOwnWrites |=
        !isInsertedByCurrentTransaction(node) && !atCommit.allows(node, childName, right);
    return true;
  }

  /** Returns the node that the current operation overwrites, moves or ends, or null. */
  private @Nullable NodeId findEditedNode() {
    DecodedOperation operation = chain.getCurrentOperation();
    return switch (operation.kind()) {
      case SET, REPOINT, MOVE, RENAME, DELETE, MERGE -> operation.listNamedNodes().getFirst();
      default -> null;
    };
  }

  /** Returns whether the author's chain opened the node's validity interval, above the base. */
  private boolean isOwnPendingNode(NodeId node) {
    NodeHistory history = tree.getHistory(node);
    if (history.isEmpty()) {
      return false;
    }
    Writer creator = history.getLatest().creator();
    return creator.timestamp() > base && findProvenLink(creator) != null;
  }

  /** The group in the ID does not tell: that of a retry's node is the first attempt's nonce. */
  boolean isInsertedByCurrentTransaction(NodeId node) {
    NodeHistory history = node.isEnsured() ? null : tree.peekHistory(node);
    return history != null
        && !history.isEmpty()
        && history.getLatest().creator().timestamp() == chain.getCurrent().timestamp;
  }

  /**
   * Returns whether a verdict may describe {@code conflict}: both the recorded grants and the
   * token's covered its node directly before or after that commit, or the token's grants cover it
   * now.
   */
  boolean mayReveal(CommittedOperation conflict) {
    if (upload.grants().allows(Grants.Right.READ)) {
      return true;
    }
    clearStaleMemos();
    NodeId node = NodeId.of(conflict.getNode());
    long timestamp = conflict.getCommitTimestamp();
    return wasReadable(node, timestamp)
        || wasReadable(node, timestamp - 1)
        || atCommit.allows(node, "", Grants.Right.READ);
  }

  private boolean wasReadable(NodeId node, long timestamp) {
    return pinned.grants() != null
        && Stream.of(pinned.grants(), upload.grants())
            .allMatch(
                grants ->
                    new PathGrants(grants, step -> getPositionAt(step, timestamp))
                        .allows(node, "", Grants.Right.READ));
  }

  /**
   * Takes a lock unless the cache is final, since a read without one could wait for this attempt.
   */
  private @Nullable Position getPositionAt(NodeId node, long timestamp) {
    NodeHistory cached = findCachedHistory(node, timestamp);
    if (cached == null && !facts.isShardDown.test(node)) {
      // The same round refreshes the cache without waiting, so that later refusals need no lock.
      needs.ancestors.putIfAbsent(node, 0L);
    }
    Header header =
        (cached != null ? cached : ancestors.getLockedHistory(node, timestamp)).getAt(timestamp);
    return header == null ? null : toPosition(node, header);
  }

  private Position toPosition(NodeId node, Header header) {
    return new Position(header.parent(), grantedNames.getName(node, header));
  }

  private void clearStaleMemos() {
    if (structureVersion != overlay.getStructureVersion()) {
      structureVersion = overlay.getStructureVersion();

      atCommit.clearMemo();
      atArrival.clearMemo();
    }
  }

  /**
   * An ensured node counts where its ID puts it. Another node that was created after the base
   * counts where the author first put it, whatever a merge made of that, and otherwise has no
   * position.
   */
  private @Nullable Position getPositionAtBase(NodeId node) {
    NodeHistory history = getAncestorHistory(node, base);
    if (node.isEnsured() || history.isEmpty()) {
      return getLastPosition(node, history);
    }

    Header header = history.getAt(base);
    if (header != null) {
      return toPosition(node, header);
    }
    Header creation = history.headers().getFirst();
    ChainLink link = findProvenLink(creation.writer());
    if (link == null) {
      // The chain of an office's retry lacks the earlier work of the author's store.
      return upload.isFromPinnedStore(creation.writer())
          ? toPosition(node, creation)
          : getPositionAfterOwnMove(node);
    }
    NodeId parent = getRequestedParent(link, creation);

    return new Position(parent, grantedNames.getName(node, creation));
  }

  /** With an inherited base, the author can have moved a node that another one created since. */
  private @Nullable Position getPositionAfterOwnMove(NodeId node) {
    for (Header header : tree.getHistory(node).headers()) {
      Writer writer = header.writer();
      ChainLink link = writer.kind() == OperationKind.MOVE ? findProvenLink(writer) : null;
      if (link != null) {
        return new Position(getRequestedParent(link, header), grantedNames.getName(node, header));
      }
    }
    return null;
  }

  /** Returns the parent that the insert or move which wrote {@code header} named. */
  private NodeId getRequestedParent(ChainLink link, Header header) {
    int index = header.writer().operationIndex();
    DecodedOperation operation = link.isForwarded(index) ? chain.findOperation(link, index) : null;
    if (operation == null) {
      return header.parent();
    }
    return operation instanceof DecodedOperation.Insertion insertion
        ? insertion.parent()
        : operation.listNamedNodes().getLast();
  }

  /** A predecessor without a store secret counts as seen, but passes on no grant. */
  private @Nullable ChainLink findProvenLink(Writer writer) {
    ChainLink link = chain.findLink(writer);
    return link != null && link.isFromSameStore(chain.getCurrent()) ? link : null;
  }

  /** The ID that a forwarded ensure asked for counts where its author derived it. */
  private @Nullable Position getLastPosition(NodeId node, NodeHistory history) {
    Header header = history.findLastPosition();
    if (header == null && node.isEnsured()) {
      tree.confirmAbsent(node);
      return null;
    }
    header = header == null ? tree.getHeader(node) : header;
    return toPosition(node, header);
  }

  NodeHistory getAncestorHistory(NodeId node, long timestamp) {
    NodeHistory history = findCachedHistory(node, timestamp);
    if (history == null) {
      needs.ancestors.merge(node, timestamp, Math::max);
      throw new MissingFact();
    }
    // The node can be newer than the cached history, so read it under a lock.
    return history.isEmpty() ? tree.getHistory(node) : history;
  }

  /** Returns a history that is final through {@code timestamp}, if that needs no further round. */
  private @Nullable NodeHistory findCachedHistory(NodeId node, long timestamp) {
    NodeHistory history = tree.peekHistory(node);
    if (history != null) {
      return history;
    }
    AncestorCache.Entry entry = ancestors.findFinalEntry(node, timestamp);
    return entry == null ? null : entry.history();
  }
}
