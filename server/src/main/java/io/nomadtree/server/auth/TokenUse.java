package io.nomadtree.server.auth;

/** The class of a request, which decides how endings and revocations apply to its token. */
public enum TokenUse {
  /** Needs a current copy of the endings, and a subject that is not revoked. */
  DEFAULT,

  /** A revoked subject passes: the shards keep its upload for review, and refuse its download. */
  SYNC,

  /** While no shard answers, the last known copy suffices. */
  DIAGNOSTIC
}
