package io.nomadtree.cli.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.server.attachment.UploadName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The attachments of a backup, as its manifest records them.
 *
 * @param names has the name of each object in place of a page
 * @param losses a phrase for each part of the cluster's attachments that was not copied
 */
record AttachmentList(PageFile names, List<String> losses) {
  private static final String FILE_NAME = "attachments.names";

  /** Lists the objects that {@code directory} has. */
  static AttachmentList write(Path directory, List<String> losses) throws IOException {
    Path root = directory.resolve(UploadName.DIRECTORY);
    try (PageFile.Writer writer = new PageFile.Writer(directory, FILE_NAME);
        Stream<Path> paths = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
      for (Iterator<Path> files = paths.filter(Files::isRegularFile).iterator();
          files.hasNext(); ) {
        writer.appendPage(ByteString.copyFromUtf8(directory.relativize(files.next()).toString()));
      }
      return new AttachmentList(writer.finishFile(), losses);
    }
  }

  /** Returns the {@link #losses}, and a phrase for each object that {@code directory} has lost. */
  List<String> findLosses(Path directory) throws IOException {
    List<String> result = new ArrayList<>(losses);
    names.readPages(
        directory,
        name -> {
          if (!Files.isRegularFile(directory.resolve(name.toStringUtf8()))) {
            result.add("object " + name.toStringUtf8() + " is missing");
          }
        });
    return result;
  }
}
