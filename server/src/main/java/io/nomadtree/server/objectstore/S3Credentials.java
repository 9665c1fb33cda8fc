package io.nomadtree.server.objectstore;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nomadtree.server.runtime.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The content of an S3 credentials file. */
record S3Credentials(
    @JsonProperty(required = true) String accessKeyId,
    @JsonProperty(required = true) String secretAccessKey) {
  /** An error omits the parser's message, which can quote the secret. */
  @SuppressWarnings("UnusedException")
  static S3Credentials read(Path file) throws IOException {
    try {
      return JsonFiles.read(file, S3Credentials.class);
    } catch (IOException e) {
      throw Files.isReadable(file)
          ? new IOException(
              file + " must be a JSON object with only \"accessKeyId\" and \"secretAccessKey\"")
          : e;
    }
  }

  @Override
  public String toString() {
    return "S3Credentials[accessKeyId=" + accessKeyId + "]";
  }
}
