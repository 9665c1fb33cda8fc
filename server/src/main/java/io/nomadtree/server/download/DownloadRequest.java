package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.ResumeState;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a sync asks to download, verified and narrowed to its grants. If the subscriptions and the
 * grants are byte for byte those of the cursor, so is the scope, and neither is parsed. Immutable.
 */
final class DownloadRequest {
  static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MIN_PAGE_BYTES = 2 << 10;

  final String subject;
  final long homeKey;
  final long registration;
  final int pageBytes;
  final @Nullable CursorState cursor;
  final @Nullable ResumeState resumed;

  /** The readable part of the subscriptions. */
  final List<Subscription> subscriptions;

  /** Those of the cursor, or null unless it has exactly the requested scope. */
  final @Nullable Anchors anchors;

  private final @Nullable Scope scope;
  private final boolean isNarrowed;

  /** Empty in a resumed download, whose subscriptions are not those of the request. */
  private final ByteString digest;

  /**
   * Throws if the subscriptions or the resume token are unusable.
   *
   * @param grants the serialized grants of {@code principal}
   * @param cursor the verified cursor of {@code request}
   */
  DownloadRequest(
      TokenSigner signer,
      Principal principal,
      ByteString grants,
      SyncRequest request,
      @Nullable CursorState cursor) {
    this.cursor = cursor;
    subject = principal.subject();
    homeKey = request.getHomeKey();
    registration = Grants.hashRegistration(subject, homeKey, grants);
    int requestedBytes = request.getPageBytes();
    // Powers of two, so that devices share cached pages.
    pageBytes =
        requestedBytes <= 0
            ? MAX_PAGE_BYTES
            : Integer.highestOneBit(Math.clamp(requestedBytes, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
    resumed =
        request.getResumeToken().isEmpty()
            ? null
            : signer.verify(
                TokenSigner.Purpose.RESUME_TOKEN, request.getResumeToken(), ResumeState.parser());
    List<Subscription> requested =
        resumed == null ? request.getSubscriptionsList() : resumed.getTarget().getScopeList();
    digest = resumed == null ? computeDigest(grants, requested) : ByteString.EMPTY;
    if (resumed == null && cursor != null && cursor.getRequestDigest().equals(digest)) {
      isNarrowed = cursor.getIsNarrowed();
      subscriptions = isNarrowed ? cursor.getScopeList() : requested;
      anchors = Anchors.parse(cursor.getAnchors());
      scope = null;
      return;
    }
    Scope requestedScope = Scope.of(requested);
    subscriptions = Grants.of(principal).narrow(requested);
    isNarrowed = !subscriptions.equals(requested);
    if (resumed != null && isNarrowed) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID, "the resume token covers more than the current grants");
    }
    scope = isNarrowed ? Scope.of(subscriptions) : requestedScope;
    anchors =
        cursor != null && !cursor.getAnchors().isEmpty() && buildScope(cursor).equals(scope)
            ? Anchors.parse(cursor.getAnchors())
            : null;
  }

  private static ByteString computeDigest(ByteString grants, List<Subscription> subscriptions) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(grants.size()).array());
    digest.update(grants.toByteArray());
    return UnsafeByteOperations.unsafeWrap(
        digest.digest(
            SyncRequest.newBuilder().addAllSubscriptions(subscriptions).build().toByteArray()));
  }

  /** Returns the scope that the device carries. A cursor of release 0.1 has no anchors. */
  static Scope buildScope(CursorState cursor) {
    return cursor.getAnchors().isEmpty()
        ? Scope.of(cursor.getScopeList())
        : Anchors.parse(cursor.getAnchors()).buildScope(0);
  }

  /** Returns the scope of {@link #subscriptions}. */
  Scope buildScope() {
    return scope != null ? scope : Objects.requireNonNull(anchors).buildScope(0);
  }

  /** Returns a cursor that has what identifies this request. */
  CursorState.Builder createCursor() {
    CursorState.Builder next =
        CursorState.newBuilder().setRegistration(registration).setRequestDigest(digest);
    return isNarrowed ? next.setIsNarrowed(true).addAllScope(subscriptions) : next;
  }
}
