package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.LiveSync;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.attachment.UploadName;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attachments through the Java SDK, the JSON API and the commands, with grants and erasures. */
class AttachmentTest extends OfficeTestBase {
  private static final byte[] PHOTO = createContent(300_000);

  /** A transaction and the value that it has attached. */
  private record Saved(String transaction, Attachment attachment) {}

  @Test
  void reachesOtherDevicesOnDemand() {
    Device rep = openDevice(west);
    Saved saved = attach(rep, "~/west/acme", PHOTO);
    rep.sync(SYNC_TIMEOUT);
    Device manager = openDevice(admin);
    Attachment attachment =
        manager.read(view -> view.getNode(topPath + "/west/acme").getAttachment("photo"));
    assertThat(attachment).isEqualTo(saved.attachment);
    assertFails(() -> manager.readAttachment(attachment), "has not been uploaded yet");

    assertThat(rep.uploadAttachments(SYNC_TIMEOUT).pendingCount()).isZero();

    assertThat(manager.readAttachment(attachment)).isEqualTo(PHOTO);
  }

  /** The smaller attachment has only a last part. */
  @ParameterizedTest
  @ValueSource(ints = {4_000_000, 10_000_000})
  void slowReadersOfOneSubjectStopNoOtherRequest(int byteCount) throws IOException {
    byte[] content = createContent(byteCount);
    Saved saved = transact("file", content);
    finishUpload(saved, post(west, saved, 0, content));
    String target = formatTarget(saved.attachment.toString());
    URI url = URI.create(west.url());
    byte[] request =
        "GET %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(target, west.token())
            .getBytes(StandardCharsets.US_ASCII);
    List<Socket> readers = new ArrayList<>();
    try {
      String status;
      do {
        assertThat(readers).hasSizeLessThan(40);
        Socket reader = new Socket();
        readers.add(reader);
        reader.setReceiveBufferSize(16 << 10);
        reader.connect(new InetSocketAddress(url.getHost(), url.getPort()));
        reader.getOutputStream().write(request);
        status = new String(reader.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
      } while (status.equals("HTTP/1.1 200"));

      assertThat(status).isEqualTo("HTTP/1.1 429");
      assertThat(admin.get("/v1/tree?node=~/west/acme").has("node")).isTrue();
      assertThat(ApiCaller.exchange(admin.createRequest(target).build()).statusCode())
          .isEqualTo(200);
    } finally {
      for (Socket reader : readers) {
        reader.close();
      }
    }
  }

  @Test
  void liveSyncUploadsIt() throws Exception {
    Device rep = openDevice(west);
    List<RuntimeException> failures = new CopyOnWriteArrayList<>();
    try (LiveSync _ = rep.startLiveSync(failures::add)) {
      for (byte[] content : List.of(PHOTO, createContent(10))) {
        Saved saved = attach(rep, "~/west/acme", content);
        waitUntil(() -> rep.getPendingAttachments().isEmpty());
        assertThat(download(admin, saved.attachment)).isEqualTo(content);
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void followsTheGrantsOfItsNodeAndNoCopyOfItsValue() {
    Saved saved = attachAndUpload(openDevice(admin), "~/east/bolt");
    Attachment secret = saved.attachment;
    Attachment sameHash =
        new Attachment(
            secret.sha256(), secret.size(), NodeId.parse(admin.getId("~/west/acme")), "photo");
    west.commit(
        formatSet("~/west/acme", "copy", "'" + secret + "'"),
        formatSet("~/west/acme", "photo", "'" + sameHash + "'"));

    assertFails(() -> download(west, secret), "no read grant");
    assertFails(() -> download(west, sameHash), "has not been uploaded yet");
    assertThat(post(west, saved, 0, PHOTO).body()).contains("belongs to another token subject");

    admin.commit(formatMove("~/east/bolt", "~/west"));
    assertThat(download(west, secret)).isEqualTo(PHOTO);
    admin.commit(formatMove("~/west/bolt", "~/east"));
    assertFails(() -> download(west, secret), "no read grant");
  }

  @Test
  void followsTheCopiesOfItsNodeThroughRevertsAndMerges() {
    ApiCaller east = new ApiCaller(admin.url(), issueToken("east", Duration.ofHours(1)), topPath);
    admin.commit("{'op':'ensure','parent':'~/west/acme','name':'contract'}");
    Device rep = openDevice(west);
    Attachment discarded = attachAndUpload(rep, "~/west/acme").attachment;
    Attachment copied = attachAndUpload(rep, "~/west/acme/contract").attachment;
    JsonNode deletion = admin.transact("delete", "{'op':'delete','node':'~/west/acme'}");
    admin.post("/v1/revert", "{'transaction':'%s'}", deletion.get("transaction").asText());
    assertFails(() -> download(east, discarded), "no read grant");

    admin.commit(formatMove("~/west/acme", "~/east"));
    assertThat(download(east, discarded)).isEqualTo(PHOTO);
    admin.commit(formatMove("~/east/acme", "~/west"));
    assertFails(() -> download(east, copied), "no read grant");

    admin.commit("{'op':'merge','node':'~/west/acme','into':'~/east/bolt','withChildren':true}");
    assertThat(east.get("/v1/tree?node=~/east/bolt/contract").at("/node/fields/photo").asText())
        .isEqualTo(copied.toString());
    assertThat(download(east, copied)).isEqualTo(PHOTO);
    assertFails(() -> download(east, discarded), "no read grant");
  }

  @Test
  void retryNeedsConsentToContentThatARevokedAuthorCannotUpload() {
    Device rep = openDevice(west);
    Attachment uploaded = attachAndUpload(rep, "~/west/acme").attachment;
    Saved saved =
        save(
            rep,
            tx -> {
              NodeId acme = tx.resolve(topPath + "/west/acme");
              tx.set(acme, "copy", uploaded.toString());
              return tx.attach(acme, "signature", createContent(20_000));
            });
    admin.post("/v1/devices/update", "{'subject':'%s','action':'REVOKE'}", rep.getSubject());
    assertFails(() -> rep.sync(SYNC_TIMEOUT), "revoked");
    assertFails(() -> rep.uploadAttachments(SYNC_TIMEOUT), "revoked");

    JsonNode listing = admin.post("/v1/inbox/retry", "{'transaction':'%s'}", saved.transaction);

    assertThat(listing.get("verdicts")).isEmpty();
    assertThat(listing.findValuesAsText("guardFailure")).containsExactly("ATTACHMENT_MISSING");
    assertThat(listing.at("/conflicts/0/operationIndex").asInt()).isOne();

    JsonNode retried =
        admin.post(
            "/v1/inbox/retry",
            "{'transaction':'%s','consent':[1],'base':'%s'}",
            saved.transaction,
            listing.get("base").asText());
    assertThat(retried.at("/verdicts/0/status").asText()).isEqualTo("committed");

    admin.reinstateSubject(rep.getSubject());
    syncAndUpload(rep);
    assertThat(download(admin, saved.attachment)).hasSize(20_000);
  }

  @Test
  void staysInTheInboxAndFollowsTheRetry() throws Exception {
    ApiCaller east = new ApiCaller(admin.url(), issueToken("east", Duration.ofHours(1)), topPath);
    Device rep = openDevice(west);
    String acme = admin.getId("~/west/acme");
    Saved saved = attach(rep, "~/west/acme", PHOTO);
    admin.commit("{'op':'delete','node':'~/west/acme'}");
    syncAndUpload(rep);
    assertThat(rep.getRefusals()).hasSize(1);
    assertThat(download(admin, saved.attachment)).isEqualTo(PHOTO);
    assertFails(() -> download(east, saved.attachment), "no read grant");

    admin.post(
        "/v1/inbox/retry",
        "{'transaction':'%s','redirects':{'%s':'~/east/bolt'}}",
        saved.transaction,
        acme);
    assertThat(admin.get("/v1/tree?node=~/east/bolt").at("/node/fields/photo").asText())
        .isEqualTo(saved.attachment.toString());
    assertThat(download(east, saved.attachment)).isEqualTo(PHOTO);

    erase("'node':'~/east/bolt','fields':['photo']");
    assertThat(hasStoredObjects(saved.attachment)).isFalse();
    syncAndUpload(rep);
    assertFails(() -> rep.readAttachment(saved.attachment), "has been erased");
  }

  @Test
  void keepsContentThatAMergeHasCopiedFromAnErasedDuplicate() throws Exception {
    admin.commit("{'op':'insert','parent':'~/west','name':'duplicate'}");
    admin.commit("{'op':'ensure','parent':'~/west/duplicate','name':'contract'}");
    String duplicate = admin.getId("~/west/duplicate");
    Device rep = openDevice(west);
    Saved saved = attach(rep, "~/west/duplicate/contract", PHOTO);
    assertThat(rep.sync(SYNC_TIMEOUT).isComplete()).isTrue();
    admin.commit(
        "{'op':'merge','node':'~/west/duplicate','into':'~/west/acme','withChildren':true}");

    erase("'node':'%s'".formatted(duplicate));
    syncAndUpload(rep);

    assertThat(download(admin, saved.attachment)).isEqualTo(PHOTO);

    // A restore or a copy writes the same objects again.
    String name =
        UploadName.getNodeDirectory(saved.attachment.node())
            + getDirectory(saved.attachment)
                .toFile()
                .list((_, each) -> !each.endsWith(".parts"))[0];
    String content =
        admin.post("/v1/attachments/objects", "{'get':'%s'}", name).get("content").asText();
    Files.delete(ClusterTestBase.getSharedDirectory().resolve("archive").resolve(name));
    admin.post("/v1/attachments/objects", "{'put':'%s','content':'%s'}", name, content);
    assertThat(download(admin, saved.attachment)).isEqualTo(PHOTO);

    erase("'node':'~/west/acme'");
    assertThat(hasStoredObjects(saved.attachment)).isFalse();
    rep.sync(SYNC_TIMEOUT);
    assertFails(() -> rep.readAttachment(saved.attachment), "has been erased");
  }

  @Test
  void unrelatedErasureKeepsTheSharedContentOfRetriedWork() throws Exception {
    admin.commit("{'op':'insert','parent':'~/west','name':'unrelated'}");
    admin.commit("{'op':'insert','parent':'~/west','name':'former'}");
    admin.commit("{'op':'insert','parent':'~/west','name':'duplicate'}");
    admin.commit("{'op':'ensure','parent':'~/west/duplicate','name':'contract'}");
    String former = admin.getId("~/west/former");
    String duplicate = admin.getId("~/west/duplicate");
    Device rep = openDevice(west);
    Saved saved = attach(rep, "~/west/former", PHOTO);
    admin.commit("{'op':'delete','node':'~/west/former'}");
    syncAndUpload(rep);
    admin.post(
        "/v1/inbox/retry",
        "{'transaction':'%s','redirects':{'%s':'~/west/duplicate/contract'}}",
        saved.transaction,
        former);
    admin.commit(
        "{'op':'merge','node':'~/west/duplicate','into':'~/west/acme','withChildren':true}");
    erase("'node':'%s'".formatted(duplicate));
    assertThat(download(admin, saved.attachment)).isEqualTo(PHOTO);

    erase("'node':'~/west/unrelated'");

    assertThat(hasStoredObjects(saved.attachment)).as("after the unrelated erasure").isTrue();
    assertThat(download(admin, saved.attachment)).isEqualTo(PHOTO);

    erase("'node':'~/west/acme'");
    assertThat(hasStoredObjects(saved.attachment)).as("after the survivor's erasure").isFalse();
  }

  @Test
  void erasureRemovesStoredPartialAndLateContentButNoLaterOne() throws Exception {
    Device rep = openDevice(west);
    Device lateRep = openDevice(west);
    Saved stored = attachAndUpload(rep, "~/west/acme");
    byte[] other = createContent(50_000);
    Saved partial = transact("photo", other);
    assertThat(post(west, partial, 0, Arrays.copyOf(other, 5000)).body()).contains("incomplete");
    Saved signature = transact("signature", PHOTO);
    post(west, signature, 0, PHOTO);
    Saved late = attach(lateRep, "~/west/acme", createContent(100));
    Path fileOfKilledNode =
        ClusterTestBase.getSharedDirectory().resolve("archive/." + UUID.randomUUID() + ".partial");
    Files.write(fileOfKilledNode, other);

    erase("'node':'~/west/acme','fields':['photo']");

    assertThat(fileOfKilledNode).doesNotExist();
    assertThat(post(west, partial, 0, other).body()).contains("unused");
    for (Device device : List.of(rep, lateRep)) {
      device.sync(SYNC_TIMEOUT);
      assertThat(device.getPendingAttachments()).isEmpty();
    }
    assertFails(() -> rep.readAttachment(stored.attachment), "has been erased");
    assertFails(() -> lateRep.readAttachment(late.attachment), "has been erased");
    assertThat(getDirectory(stored.attachment).toFile().list()).hasSize(1);
    assertThat(download(west, signature.attachment)).isEqualTo(PHOTO);

    assertThat(attachAndUpload(rep, "~/west/acme").attachment).isEqualTo(stored.attachment);
    erase("'node':'~/west/acme','fields':['signature']");
    assertThat(download(west, stored.attachment)).isEqualTo(PHOTO);
    assertFails(() -> download(west, signature.attachment), "has been erased");
  }

  @Test
  void erasureSparesContentThatALiveCopyHas() throws Exception {
    admin.commit("{'op':'insert','parent':'~/west','name':'duplicate'}");
    admin.commit("{'op':'ensure','parent':'~/west/duplicate','name':'contract'}");
    String duplicate = admin.getId("~/west/duplicate");
    Device rep = openDevice(west);
    Saved own = attachAndUpload(rep, "~/west/duplicate");
    Saved copied = attachAndUpload(rep, "~/west/duplicate/contract");
    admin.commit(
        "{'op':'merge','node':'~/west/duplicate','into':'~/west/acme','withChildren':true}");

    erase("'node':'" + duplicate + "'");

    assertThat(hasStoredObjects(own.attachment)).isFalse();
    assertThat(download(west, copied.attachment)).isEqualTo(PHOTO);
    erase("'node':'~/west/acme'");
    assertThat(hasStoredObjects(copied.attachment)).isFalse();
  }

  @Test
  void erasureSparesRedirectedContentThatALiveCopyHas() throws Exception {
    admin.commit("{'op':'insert','parent':'~/west','name':'former'}");
    admin.commit("{'op':'insert','parent':'~/west','name':'duplicate'}");
    String former = admin.getId("~/west/former");
    String duplicate = admin.getId("~/west/duplicate");
    Device rep = openDevice(west);
    Saved saved =
        save(rep, tx -> tx.attach(tx.ensure(NodeId.parse(former), "contract"), "photo", PHOTO));
    admin.commit("{'op':'delete','node':'~/west/former'}");
    syncAndUpload(rep);
    admin.post(
        "/v1/inbox/retry",
        "{'transaction':'%s','redirects':{'%s':'%s'}}",
        saved.transaction,
        former,
        duplicate);
    admin.commit(
        "{'op':'merge','node':'~/west/duplicate','into':'~/west/acme','withChildren':true}");

    erase("'node':'" + duplicate + "'");

    assertThat(download(west, saved.attachment)).isEqualTo(PHOTO);
    erase("'node':'~/west/acme'");
    assertThat(hasStoredObjects(saved.attachment)).isFalse();
  }

  @Test
  void erasureRemovesContentThatWasUploadedForARedirectedRetry() throws Exception {
    admin.commit("{'op':'insert','parent':'~/west','name':'former'}");
    String former = admin.getId("~/west/former");
    Device rep = openDevice(west);
    Saved saved = attach(rep, "~/west/former", PHOTO);
    admin.commit("{'op':'delete','node':'~/west/former'}");
    rep.sync(SYNC_TIMEOUT);
    JsonNode reply =
        admin.post(
            "/v1/inbox/retry",
            "{'transaction':'%s','redirects':{'%s':'~/west/acme'}}",
            saved.transaction,
            former);
    Saved retried = new Saved(reply.at("/verdicts/0/transaction").asText(), saved.attachment);
    assertThat(post(admin, retried, 0, PHOTO).body()).contains("stored");

    erase("'node':'~/west/acme'");

    assertThat(hasStoredObjects(saved.attachment)).isFalse();
  }

  @Test
  void erasureRemovesDismissedWorkBelowTheNodeAndSparesRetriedWork(@TempDir Path directory)
      throws Exception {
    Device rep = openDevice(west);
    String acme = admin.getId("~/west/acme");
    Saved dismissed = attachToNewVisit(rep);
    Saved retried = attachToNewVisit(rep);
    admin.commit("{'op':'delete','node':'~/west/acme'}");
    rep.sync(SYNC_TIMEOUT);
    assertThat(post(west, dismissed, 0, PHOTO).body()).contains("stored");
    admin.post("/v1/inbox/dismiss", "{'transaction':'%s'}", dismissed.transaction);
    admin.post(
        "/v1/inbox/retry",
        "{'transaction':'%s','redirects':{'%s':'~/west'}}",
        retried.transaction,
        acme);

    Path backup = directory.resolve("backup");
    runOnCluster("backup", backup, "--copy-only").assertSuccess();

    erase("'node':'" + acme + "'");
    syncAndUpload(rep);
    assertThat(hasStoredObjects(dismissed.attachment)).isFalse();
    runAttachments("copy", backup).assertSuccess();

    assertThat(hasStoredObjects(dismissed.attachment)).isFalse();
    assertFails(() -> rep.readAttachment(dismissed.attachment), "no read grant");
    assertThat(download(west, retried.attachment)).isEqualTo(PHOTO);
  }

  @Test
  void jsonApiResumesAndChecksAnUpload() throws Exception {
    byte[] content = createContent(9_000_000);
    Saved saved = transact("photo", content);
    byte[] start = Arrays.copyOf(content, 5000);
    byte[] rest = Arrays.copyOfRange(content, 4096, content.length);

    assertThat(post(west, saved, 0, new byte[100]).body()).contains("only the last part");
    assertThat(post(west, saved, 4097, rest).body()).contains("offset 4097 and 8995904 bytes");
    assertThat(post(west, new Saved("ab".repeat(16), saved.attachment), 0, start).body())
        .contains("deferred");
    post(west, saved, 0, new byte[5000]);
    assertThat(finishUpload(saved, post(west, saved, 4096, rest))).contains("has SHA-256");
    assertThat(post(west, saved, 0, new byte[0]).body()).contains("\"offset\":0");
    post(west, saved, 0, start);
    assertThat(post(admin, saved, 0, new byte[0]).body()).contains("\"offset\":5000");
    assertThat(finishUpload(saved, post(west, saved, 4096, rest))).contains("stored");

    HttpRequest get = west.createRequest(formatTarget(saved.attachment.toString())).build();
    assertThat(ApiCaller.HTTP.send(get, HttpResponse.BodyHandlers.ofByteArray()).body())
        .isEqualTo(content);
    assertFails(() -> west.get("%s", formatTarget("photo.jpg")), "is not an attachment");
    assertFails(
        () -> west.transact("large", formatAttach("photo", "ab".repeat(32), 104_857_601)),
        "LIMIT_EXCEEDED");
    assertFails(() -> west.transact("hash", formatAttach("photo", "ab", 1)), "64 lower-case");
  }

  @Test
  void commandsPutAndGetAFile(@TempDir Path directory) throws IOException {
    Path input = Files.write(directory.resolve("input.jpg"), PHOTO);
    Path output = directory.resolve("output.jpg");
    String node = topPath + "/west/acme";

    String value = runAttachments("put", node, "photo", input).assertSuccess().strip();

    runAttachments("get", node, "photo", "-o", output).assertSuccess();
    assertThat(output).hasBinaryContent(PHOTO);
    Files.delete(output);
    runAttachments("get", value, "-o", output).assertSuccess();
    assertThat(output).hasBinaryContent(PHOTO);
    runAttachments("get", node, "phone", "-o", output).assertFailure(1, "holds no attachment");
    runAttachments("put", node, "photo", directory).assertFailure(1, "is not a file");
  }

  private static CommandResult runAttachments(Object... arguments) {
    return runOnCluster("attachments", arguments);
  }

  private static CommandResult runOnCluster(String command, Object... arguments) {
    List<Object> all = new ArrayList<>(List.of(command));
    all.addAll(List.of(arguments));
    all.addAll(List.of("--cluster", ClusterTestBase.getSharedDirectory()));
    return CommandResult.runCommand(all.toArray());
  }

  private static byte[] createContent(int size) {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    return content;
  }

  private Saved attach(Device device, String path, byte[] content) {
    return save(device, tx -> tx.attach(tx.resolve(admin.expand(path)), "photo", content));
  }

  private Saved attachToNewVisit(Device device) {
    return save(
        device,
        tx ->
            tx.attach(
                tx.insert(tx.resolve(topPath + "/west/acme"), "", Map.of(), Placement.SPREAD),
                "photo",
                PHOTO));
  }

  private static Saved save(Device device, Function<TransactionBuilder, Attachment> body) {
    List<Attachment> attached = new ArrayList<>();
    TransactionId id = device.transact(tx -> attached.add(body.apply(tx))).id();
    return new Saved(TransactionIds.format(id), attached.getFirst());
  }

  private Saved attachAndUpload(Device device, String path) {
    Saved saved = attach(device, path, PHOTO);
    syncAndUpload(device);
    return saved;
  }

  private static void syncAndUpload(Device device) {
    assertThat(device.sync(SYNC_TIMEOUT).isComplete()).isTrue();
    assertThat(device.uploadAttachments(SYNC_TIMEOUT).pendingCount()).isZero();
  }

  private static String formatAttach(String field, String sha256, int size) {
    return "{'op':'attach','node':'~/west/acme','field':'%s','sha256':'%s','size':%d}"
        .formatted(field, sha256, size);
  }

  private Saved transact(String field, byte[] content) {
    String sha256 = HexFormat.of().formatHex(Hashes.createSha256().digest(content));
    JsonNode verdict = west.transact(field, formatAttach(field, sha256, content.length));
    return new Saved(
        verdict.get("transaction").asText(),
        Attachment.parse(verdict.at("/attachments/0").asText()));
  }

  private static String formatTarget(String value) {
    return "/v1/attachments/content?attachment=" + URLEncoder.encode(value, StandardCharsets.UTF_8);
  }

  private static HttpResponse<String> post(ApiCaller caller, Saved saved, int offset, byte[] part) {
    String target =
        "%s&transaction=%s&offset=%d"
            .formatted(formatTarget(saved.attachment.toString()), saved.transaction, offset);
    return ApiCaller.exchange(
        caller.createRequest(target).POST(HttpRequest.BodyPublishers.ofByteArray(part)).build());
  }

  /** Asks again while the node is checking the hash. */
  private String finishUpload(Saved saved, HttpResponse<String> lastReply) {
    String reply = lastReply.body();
    while (reply.contains("\"incomplete\",\"offset\":" + saved.attachment.size())) {
      reply = post(west, saved, 0, new byte[0]).body();
    }
    return reply;
  }

  private byte[] download(ApiCaller caller, Attachment attachment) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ServerClient server =
        new ServerClient(ClientOptions.of(cluster.getUrls(), caller.token()))) {
      server.downloadAttachment(attachment, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private void erase(String target) throws Exception {
    String id = admin.post("/v1/erasures/create", "{%s,'reason':'T-1'}", target).get("id").asText();
    waitUntil(
        () ->
            admin.get("/v1/erasures/report?id=%s", id).findValuesAsText("copy").stream()
                .noneMatch(List.of("history", "attachments")::contains));
  }

  private static Path getDirectory(Attachment attachment) {
    return ClusterTestBase.getSharedDirectory()
        .resolve("archive")
        .resolve(UploadName.getNodeDirectory(attachment.node()));
  }

  private static boolean hasStoredObjects(Attachment attachment) {
    return Files.exists(getDirectory(attachment));
  }
}
