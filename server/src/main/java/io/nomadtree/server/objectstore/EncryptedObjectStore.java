package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.auth.ClusterKey;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts and authenticates each object with AES-256-GCM. The name is associated data, so an
 * object is valid only under the name that it was written with. Names are not encrypted.
 *
 * <p>An object is a header, the ciphertext and a 16-byte tag. The header has a format byte, 8 bytes
 * that identify the key, and 32 random bytes. The object's own key is the HMAC-SHA256 of the
 * header, so no key encrypts twice, and the nonce is constant.
 */
public final class EncryptedObjectStore implements ObjectStore {
  private static final byte FORMAT = 1;
  private static final int KEY_ID_BYTES = 8;
  private static final int SALT_BYTES = 32;
  private static final int HEADER_BYTES = 1 + KEY_ID_BYTES + SALT_BYTES;
  private static final int TAG_BYTES = 16;

  /**
   * The JVM uses the CPU's AES instructions only in compiled code, and compiles by the count of
   * calls. With one call for each object, encryption stays 25 times slower (journal/archive.md).
   */
  private static final int SLICE_BYTES = 1024;

  private static final GCMParameterSpec PARAMETERS =
      new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ObjectStore store;
  private final ClusterKey key;
  private final byte[] keyId;
  private final Executor executor;

  /** {@code executor} encrypts and decrypts. Closing this store closes {@code store}. */
  public EncryptedObjectStore(ObjectStore store, ClusterKey key, Executor executor) {
    this.store = store;
    this.key = key.deriveKey("object keys");
    this.executor = executor;
    keyId = Arrays.copyOf(key.deriveKey("object key ID").toByteArray(), KEY_ID_BYTES);
  }

  @Override
  public CompletableFuture<Void> putObject(String name, ByteString content) {
    return CompletableFuture.supplyAsync(() -> encrypt(name, content), executor)
        .thenCompose(encrypted -> store.putObject(name, encrypted));
  }

  @Override
  public CompletableFuture<Boolean> putObjectIfAbsent(String name, ByteString content) {
    return CompletableFuture.supplyAsync(() -> encrypt(name, content), executor)
        .thenCompose(encrypted -> store.putObjectIfAbsent(name, encrypted));
  }

  /** Fails with a {@link DamagedObjectException} unless the object is authentic. */
  @Override
  public CompletableFuture<Optional<ByteString>> getObject(String name) {
    return store
        .getObject(name)
        .thenApplyAsync(stored -> stored.map(bytes -> decrypt(name, bytes)), executor);
  }

  @Override
  public CompletableFuture<List<String>> listDirectory(String directory) {
    return store.listDirectory(directory);
  }

  @Override
  public CompletableFuture<Boolean> hasObject(String name) {
    return store.hasObject(name);
  }

  @Override
  public CompletableFuture<Void> syncObject(String name) {
    return store.syncObject(name);
  }

  @Override
  public CompletableFuture<Void> deleteObject(String name) {
    return store.deleteObject(name);
  }

  @Override
  public CompletableFuture<Void> deleteUnfinishedWrites() {
    return store.deleteUnfinishedWrites();
  }

  @Override
  public CompletableFuture<Boolean> keepsVersions() {
    return store.keepsVersions();
  }

  @Override
  public void close() {
    store.close();
  }

  private ByteString encrypt(String name, ByteString content) {
    byte[] salt = new byte[SALT_BYTES];
    RANDOM.nextBytes(salt);
    byte[] header = ByteBuffer.allocate(HEADER_BYTES).put(FORMAT).put(keyId).put(salt).array();
    byte[] result = Arrays.copyOf(header, HEADER_BYTES + content.size() + TAG_BYTES);
    content.copyTo(result, HEADER_BYTES);
    try {
      Cipher cipher = createCipher(Cipher.ENCRYPT_MODE, header, name);
      int inputOffset = HEADER_BYTES;
      int outputOffset = HEADER_BYTES;
      int end = HEADER_BYTES + content.size();
      for (; end - inputOffset > SLICE_BYTES; inputOffset += SLICE_BYTES) {
        outputOffset += cipher.update(result, inputOffset, SLICE_BYTES, result, outputOffset);
      }
      cipher.doFinal(result, inputOffset, end - inputOffset, result, outputOffset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    return UnsafeByteOperations.unsafeWrap(result);
  }

  private ByteString decrypt(String name, ByteString stored) {
    byte[] bytes = stored.toByteArray();
    if (bytes.length < HEADER_BYTES + TAG_BYTES || bytes[0] != FORMAT) {
      throw new DamagedObjectException(name, "is damaged: it has no valid header");
    }
    if (!Arrays.equals(bytes, 1, 1 + KEY_ID_BYTES, keyId, 0, KEY_ID_BYTES)) {
      throw new DamagedObjectException(name, "was encrypted with another archive key");
    }
    try {
      return UnsafeByteOperations.unsafeWrap(
          createCipher(Cipher.DECRYPT_MODE, Arrays.copyOf(bytes, HEADER_BYTES), name)
              .doFinal(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES));
    } catch (AEADBadTagException e) {
      throw new DamagedObjectException(name, "is damaged: it fails authentication");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private Cipher createCipher(int mode, byte[] header, String name)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, new SecretKeySpec(key.computeMac(header), "AES"), PARAMETERS);
    cipher.updateAAD(name.getBytes(StandardCharsets.UTF_8));
    return cipher;
  }
}
