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

  /** Whether the request has only the digest of {@link #requested}. */
  final boolean hasNamedSubscriptions;

  /** Whether the resume tokens hold neither scopes nor anchors, because those can be large. */
  final boolean hasCompactTokens;

  final List<Subscription> requested;

  /** The readable part of the subscriptions, which a resume token can replace. */
  final List<Subscription> subscriptions;

  /** Those of the cursor, or null unless it has exactly the requested scope. */
  final @Nullable Anchors anchors;

  final boolean isNarrowed;

  /** Empty in a resumed download, whose subscriptions need not be those of the request. */
  final ByteString digest;

  private final @Nullable Scope scope;

  /**
   * Throws if the subscriptions or the resume token are unusable.
   *
   * @param grants the serialized grants of {@code principal}
   * @param verifiedCursor that of {@code request}
   */
  DownloadRequest(
      TokenSigner signer,
      Principal principal,
      ByteString grants,
      SyncRequest request,
      NamedValues values,
      @Nullable CursorState verifiedCursor) {
    requested = values.getSubscriptions();
    cursor = values.expandCursor(verifiedCursor);
    hasNamedSubscriptions = !request.getSubscriptionsDigest().isEmpty();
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
    hasCompactTokens =
        resumed != null
            ? !resumed.getScopesDigest().isEmpty()
            : hasNamedSubscriptions || (cursor != null && !cursor.getScopeDigest().isEmpty());
    digest = resumed == null ? computeDigest(grants, request) : ByteString.EMPTY;
    if (resumed == null && cursor != null && cursor.getRequestDigest().equals(digest)) {
      isNarrowed = cursor.getIsNarrowed();
      subscriptions = isNarrowed ? cursor.getScopeList() : requested;
      anchors = Anchors.parse(cursor.getAnchors());
      scope = null;
      return;
    }
    boolean hasScopeOfToken = resumed != null && !hasCompactTokens;
    List<Subscription> selected =
        resumed != null && hasScopeOfToken ? resumed.getTarget().getScopeList() : requested;
    Scope requestedScope = Scope.of(selected);
    subscriptions = Grants.of(principal).narrow(selected);
    isNarrowed = !subscriptions.equals(selected);
    if (hasScopeOfToken && isNarrowed) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID, "the resume token covers more than the current grants");
    }
    scope = isNarrowed ? Scope.of(subscriptions) : requestedScope;
    anchors =
        cursor != null && !cursor.getAnchors().isEmpty() && buildScope(cursor).equals(scope)
            ? Anchors.parse(cursor.getAnchors())
            : null;
  }

  private static ByteString computeDigest(ByteString grants, SyncRequest request) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(grants.size()).array());
    digest.update(grants.toByteArray());
    return UnsafeByteOperations.unsafeWrap(
        digest.digest(
            SyncRequest.newBuilder()
                .addAllSubscriptions(request.getSubscriptionsList())
                .setSubscriptionsDigest(request.getSubscriptionsDigest())
                .build()
                .toByteArray()));
  }

  /** Returns the scope that the device carries. A cursor need not have anchors. */
  static Scope buildScope(CursorState cursor) {
    return cursor.getAnchors().isEmpty()
        ? Scope.of(cursor.getScopeList())
        : Anchors.parse(cursor.getAnchors()).buildScope(0);
  }

  /** Returns the scope of {@link #subscriptions}. */
  Scope buildScope() {
    return scope != null ? scope : Objects.requireNonNull(anchors).buildScope(0);
  }
}
