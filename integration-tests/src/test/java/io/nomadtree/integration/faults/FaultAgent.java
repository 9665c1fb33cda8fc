package io.nomadtree.integration.faults;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.storage.KeyValueStore;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * A Java agent for faults that no input of a node process causes. A fault runs at the start of one
 * method, while a file with the fault's name exists in the node's working directory.
 */
public final class FaultAgent {
  enum Fault {
    /** A follower's store throws, in a message handler whose exceptions MicroRaft only logs. */
    RAFT_STORE_EXCEPTION("replication/RaftStorage", "persistLogEntries"),
    /** Each write becomes a sorted run, which otherwise takes megabytes of writes. */
    FLUSH_BEFORE_WRITE("storage/BufferedStore", "write");

    private final String className;
    private final String methodName;

    Fault(String className, String methodName) {
      this.className = "io/nomadtree/server/" + className;
      this.methodName = methodName;
    }
  }

  private FaultAgent() {}

  /** Restarts a node with the agent, and returns the file whose existence enables {@code fault}. */
  static Path restartNode(LocalCluster cluster, int nodeId, Fault fault) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", FaultAgent.class.getName());
    Path jar = cluster.getLogFile(nodeId).resolveSibling("fault-agent.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    cluster.stopNode(nodeId);
    cluster.setNodeEnvironment(Map.of("JAVA_TOOL_OPTIONS", "-javaagent:" + jar + "=" + fault));
    cluster.startNode(nodeId);
    cluster.setNodeEnvironment(Map.of());
    return jar.resolveSibling(fault.name());
  }

  public static void premain(String faultName, Instrumentation instrumentation) {
    Fault fault = Fault.valueOf(faultName);
    instrumentation.addTransformer(
        new ClassFileTransformer() {
          @Override
          public byte[] transform(
              ClassLoader loader,
              String className,
              Class<?> redefinedClass,
              ProtectionDomain domain,
              byte[] bytes) {
            return fault.className.equals(className) ? insertCall(fault, bytes) : bytes;
          }
        });
  }

  /** The instrumented method calls this with its receiver. */
  public static void runFault(Object receiver, String faultName) {
    if (Files.exists(Path.of(faultName))) {
      switch (Fault.valueOf(faultName)) {
        case RAFT_STORE_EXCEPTION -> throwInFollower();
        case FLUSH_BEFORE_WRITE -> ((KeyValueStore) receiver).flush();
      }
    }
  }

  private static void throwInFollower() {
    if (StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().contains("AppendEntries")))) {
      throw new IllegalStateException("injected store exception");
    }
  }

  private static byte[] insertCall(Fault fault, byte[] classBytes) {
    CodeTransform prologue =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            code.aload(0)
                .loadConstant(fault.name())
                .invokestatic(
                    ClassDesc.of(FaultAgent.class.getName()),
                    "runFault",
                    MethodTypeDesc.of(CD_void, CD_Object, CD_String));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(classBytes),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(fault.methodName), prologue));
  }
}
