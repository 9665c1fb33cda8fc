import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.Attachment;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The Java SDK's part of bench/time-attachments. The arguments are a URL, a token and files. */
final class TimeAttachments {
  public static void main(String[] arguments) throws Exception {
    ClientOptions options = ClientOptions.of(List.of(arguments[0]), arguments[1]);
    Duration timeout = Duration.ofMinutes(5);
    try (Device device = Device.open(Path.of("java-store"), options)) {
      device.subscribe("/visit");
      device.sync(timeout);
      for (String name : List.of(arguments).subList(2, arguments.length)) {
        Path file = Path.of(name);
        long startNanos = System.nanoTime();
        try (InputStream content = Files.newInputStream(file)) {
          device.transact(tx -> tx.attach(tx.resolve("/visit"), "java", content));
        }
        printTime("save", file, startNanos);

        startNanos = System.nanoTime();
        if (!device.sync(timeout).isComplete()
            || device.uploadAttachments(timeout).storedCount() != 1) {
          throw new IllegalStateException("the upload of " + file + " has timed out");
        }
        printTime("upload", file, startNanos);

        Attachment attachment = device.read(view -> view.getNode("/visit").getAttachment("java"));
        startNanos = System.nanoTime();
        try (OutputStream output = Files.newOutputStream(Path.of("copy"))) {
          device.getServer().downloadAttachment(attachment, output);
        }
        printTime("download", file, startNanos);
        if (Files.mismatch(file, Path.of("copy")) >= 0) {
          throw new IllegalStateException("the download of " + file + " differs");
        }
      }
    }
  }

  private static void printTime(String step, Path file, long startNanos) {
    IO.println("java " + step + " " + file + " " + (System.nanoTime() - startNanos) / 1_000_000);
  }
}
