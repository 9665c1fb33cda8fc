package io.nomadtree.server.attachment;

import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Hex;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.AttachmentManifest.Part;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the objects of one attachment, as one transaction has written it. A name has all that
 * decides whether an erasure covers the object.
 *
 * <pre>
 * attachments/GROUP/PARTITION/NODE/SHA256-FIELD-TIMESTAMP                   AttachmentManifest
 * attachments/GROUP/PARTITION/NODE/SHA256-FIELD-TIMESTAMP.parts/START-END   content
 * attachments/failed/NODE.SHA256-FIELD-TIMESTAMP                            AttachmentManifest
 * attachment-receipts/GROUP/PARTITION/NODE/SHA256-FIELD-TIMESTAMP           empty
 * </pre>
 *
 * @param fieldHash stands for the field's name, which can have any character
 * @param timestamp of the transaction's verdict
 */
public record UploadName(NodeId node, String sha256, String fieldHash, long timestamp) {
  public static final String DIRECTORY = "attachments/";

  /** Has a marker for each upload of a failed transaction, whose node may never exist. */
  public static final String FAILED_DIRECTORY = DIRECTORY + "failed/";

  /** Has a receipt for each confirmed upload, which tells a lost one from one that never was. */
  public static final String RECEIPT_DIRECTORY = "attachment-receipts/";

  private static final Pattern NAME =
      Pattern.compile(
          DIRECTORY
              + "(?:failed|[0-9a-f]{2}/[0-9a-f]{16})/([0-9a-f]{40})[/.]"
              + "([0-9a-f]{64})-([0-9a-f]{32})-([0-9a-f]{16})(?:\\.parts/(?:[0-9]{9}-[0-9]{9})?)?");

  public static UploadName of(Attachment attachment, long timestamp) {
    return new UploadName(
        attachment.node(), attachment.sha256(), hashField(attachment.field()), timestamp);
  }

  /** Returns the upload that an object or a directory of parts belongs to, or null. */
  public static @Nullable UploadName find(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? new UploadName(
            NodeId.parse(matcher.group(1)),
            matcher.group(2),
            matcher.group(3),
            HexFormat.fromHexDigitsToLong(matcher.group(4)))
        : null;
  }

  /** The group is the key's last byte, because nearby partitions share their first ones. */
  public static String getPartitionDirectory(long placementKey) {
    String key = Hex.formatLong(placementKey);
    return DIRECTORY + key.substring(key.length() - 2) + "/" + key + "/";
  }

  public static String getNodeDirectory(NodeId node) {
    return getPartitionDirectory(node.placementKey()) + node + "/";
  }

  public boolean hasField(String field) {
    return fieldHash.equals(hashField(field));
  }

  public boolean isUploadOfAny(List<String> attachments) {
    return attachments.stream().anyMatch(text -> equals(of(Attachment.parse(text), timestamp)));
  }

  /** Maps a name below {@link #DIRECTORY} to that below {@link #RECEIPT_DIRECTORY}. */
  public static String toReceiptName(String name) {
    return RECEIPT_DIRECTORY + name.substring(DIRECTORY.length());
  }

  /** The inverse of {@link #toReceiptName}. It leaves any other name unchanged. */
  public static String fromReceiptName(String name) {
    return name.startsWith(RECEIPT_DIRECTORY)
        ? DIRECTORY + name.substring(RECEIPT_DIRECTORY.length())
        : name;
  }

  String getReceiptName() {
    return toReceiptName(getManifestName());
  }

  public String getManifestName() {
    return getNodeDirectory(node) + getLastSegment();
  }

  public String getMarkerName() {
    return FAILED_DIRECTORY + node + "." + getLastSegment();
  }

  String getPartDirectory() {
    return getManifestName() + ".parts/";
  }

  String getPartName(Part part) {
    return getPartDirectory()
        + String.format(Locale.ROOT, "%09d-%09d", part.getStart(), part.getEnd());
  }

  /** The inverse of {@link #getPartName}. */
  static Part parsePart(String name) {
    String[] bounds = name.substring(name.lastIndexOf('/') + 1).split("-", 2);
    return Part.newBuilder()
        .setStart(Integer.parseInt(bounds[0]))
        .setEnd(Integer.parseInt(bounds[1]))
        .build();
  }

  private String getLastSegment() {
    return sha256 + "-" + fieldHash + "-" + Hex.formatLong(timestamp);
  }

  private static String hashField(String field) {
    byte[] hash = Hashes.createSha256().digest(field.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(hash, 0, 16);
  }
}
