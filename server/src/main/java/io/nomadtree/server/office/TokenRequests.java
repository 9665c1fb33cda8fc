package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.auth.EndedTokens;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenIdentity;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.rpc.ClusterVersion;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** The request that ends one token, or a subject's earlier tokens. */
final class TokenRequests {
  /** An ending cannot be undone, so one in the future would lock the subject out until then. */
  private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(1);

  private TokenRequests() {}

  /** Returns once no node accepts the tokens. A dry run only reports the cutoff. */
  static ObjectNode endTokens(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    TokenEnding ending = parseEnding(cluster, request);
    if (ending.getSubject().equals(cluster.principal().subject())) {
      throw Arguments.createMalformed(
          "subject \"%s\" is the caller's own; use an administrator token of another subject"
              .formatted(ending.getSubject()));
    }
    if (!request.getFlag("dryRun")) {
      cluster
          .getCalls()
          .callAll(InspectionRequest.newBuilder().setEndTokens(addEffectiveTime(cluster, ending)));
      cluster.sleep(EndedTokens.PROPAGATION_MILLIS);
    }
    return Json.createObject()
        .put("subject", ending.getSubject())
        .put(
            "issuedBefore",
            ending.hasFingerprint()
                ? null
                : Instant.ofEpochMilli(ending.getIssuedBeforeMillis()).toString());
  }

  /** A node of release 0.4.0 could not read the field in its file of the endings. */
  private static TokenEnding addEffectiveTime(ClusterAccess cluster, TokenEnding ending) {
    if (!cluster.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)) {
      return ending;
    }
    long nowMillis = cluster.reads().clock().getTime().estimateUnixMillis();
    return ending.toBuilder()
        .setEffectiveMillis(nowMillis + EndedTokens.PROPAGATION_MILLIS)
        .build();
  }

  private static TokenEnding parseEnding(ClusterAccess cluster, Arguments request) {
    if (!request.hasValue("token")) {
      return TokenEnding.newBuilder()
          .setSubject(Principal.checkSubject(request.getText("subject")))
          .setIssuedBeforeMillis(parseIssuedBefore(cluster, request).toEpochMilli())
          .build();
    }
    if (request.hasValue("subject") || request.hasValue("issuedBefore")) {
      throw Arguments.createMalformed("\"token\" excludes \"subject\" and \"issuedBefore\"");
    }
    TokenIdentity token = TokenIdentity.parse(request.getText("token"));
    return TokenEnding.newBuilder()
        .setSubject(token.subject())
        .setFingerprint(token.computeFingerprint())
        .setTokenIssuedMillis(token.issuedMillis())
        .build();
  }

  private static Instant parseIssuedBefore(ClusterAccess cluster, Arguments request) {
    Instant now = Instant.ofEpochMilli(cluster.reads().clock().getTime().estimateUnixMillis());
    String text = request.getText("issuedBefore", now.toString());
    Instant instant;
    try {
      instant = Instant.parse(text);
    } catch (DateTimeParseException _) {
      throw Arguments.createMalformed(
          "\"issuedBefore\" is \"%s\"; expected an instant such as 2027-01-07T08:00:00Z"
              .formatted(text));
    }
    if (!instant.isAfter(Instant.EPOCH) || instant.isAfter(now.plus(MAX_CLOCK_LEAD))) {
      throw Arguments.createMalformed(
          "\"issuedBefore\" is %s; expected an instant after 1970 and up to the cluster's time, %s"
              .formatted(instant, now));
    }
    return instant;
  }
}
