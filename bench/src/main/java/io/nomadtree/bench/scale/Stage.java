package io.nomadtree.bench.scale;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** A {@code StageEvent} or a pause of the garbage collector. {@code start} is in Unix seconds. */
record Stage(String host, String name, String detail, int shardId, double start, double millis) {
  /** Reads the stages of a gzipped recording that began between {@code from} and {@code to}. */
  static List<Stage> readRecording(String host, Path file, double from, double to)
      throws IOException {
    Path recording = Files.createTempFile("stages", ".jfr");
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      Files.copy(input, recording, StandardCopyOption.REPLACE_EXISTING);
      List<Stage> stages = new ArrayList<>();
      try (RecordingFile events = new RecordingFile(recording)) {
        while (events.hasMoreEvents()) {
          Stage stage = convertEvent(host, events.readEvent());
          if (stage.start >= from && stage.start <= to) {
            stages.add(stage);
          }
        }
      }
      return stages;
    } finally {
      Files.delete(recording);
    }
  }

  /** Returns the name, with the kind of a call. */
  String getLabel() {
    return shardId == 0 || detail.isEmpty() ? name : name + " " + detail;
  }

  private static Stage convertEvent(String host, RecordedEvent event) {
    boolean isStage = event.hasField("stage");
    return new Stage(
        host,
        isStage ? event.getString("stage").intern() : "gcPause",
        isStage ? event.getString("detail").intern() : "",
        isStage ? event.getInt("shardId") : 0,
        event.getStartTime().toEpochMilli() / 1e3,
        event.getDuration().toNanos() / 1e6);
  }
}
