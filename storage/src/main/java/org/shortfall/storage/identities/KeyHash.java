package org.shortfall.storage.identities;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.shortfall.storage.Disk;
import org.shortfall.storage.StorageException;

/**
 * The hash by which a node indexes its keys: SipHash-2-4 under a secret, so that a sender can't choose ids that collide.
 * No verdict depends on it, so each node has a secret of its own, which it keeps in the header of each {@link Run}.
 *
 * <p>The top 46 bits are the key's <i>group</i>, which {@linkplain KeyLayout namesakes} share. Chains, filters and blocks go by the
 * group, so one probe rules an ExecID out for every source. The next ten bits tell most sources apart without reading a record.
 */
public record KeyHash(long secret0, long secret1) {
    /** A hash has these low bits clear, which leaves an entry of twelve bytes room for an address. */
    static final int SPARE_BITS = 8;

    static final int BITS_BELOW_GROUP = SPARE_BITS + 10;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The hash of the largest run in these folders, so that their runs stay usable, or else a new one. */
    public static KeyHash ofRunsIn(List<Disk> folders, RandomGenerator random) {
        StoreFolder folder = StoreFolder.readOnly(folders);
        List<RunName> largestFirst = folder.list().stream()
                .flatMap(name -> RunName.parse(name).stream())
                .sorted(Comparator.comparingInt(name -> name.from() - name.to()))
                .toList();
        for (RunName name : largestFirst) {
            try (Run run = Run.open(folder, name)) {
                return run.keyHash;
            } catch (StorageException _) {
                // It is damaged, of an earlier format or just merged away. The store makes such a run again.
            }
        }
        return new KeyHash(random.nextLong(), random.nextLong());
    }

    static long groupOf(long hash) {
        return hash & -(1L << BITS_BELOW_GROUP);
    }

    long of(byte[] key, int from, int to) {
        long shared = sipHash(key, KeyLayout.startOfSharedPart(key, from, to), to);
        long own = Hashing.mix(shared, KeyLayout.sourceOf(key, from, to));
        return groupOf(shared) | ((own ^ groupOf(own)) & -(1L << SPARE_BITS));
    }

    long sipHash(byte[] bytes, int from, int to) {
        long v0 = secret0 ^ 0x736F6D6570736575L;
        long v1 = secret1 ^ 0x646F72616E646F6DL;
        long v2 = secret0 ^ 0x6C7967656E657261L;
        long v3 = secret1 ^ 0x7465646279746573L;
        int words = (to - from) / Long.BYTES + 1;
        // The two steps after the last word are the four rounds of the finalization.
        for (int step = 0; step < words + 2; step++) {
            long word = step >= words ? 0 : wordAt(bytes, from + step * Long.BYTES, to, to - from);
            v3 ^= word;
            v2 ^= step == words ? 0xFF : 0;
            for (int round = 0; round < 2; round++) {
                v0 += v1;
                v2 += v3;
                v1 = Long.rotateLeft(v1, 13) ^ v0;
                v3 = Long.rotateLeft(v3, 16) ^ v2;
                v0 = Long.rotateLeft(v0, 32) + v3;
                v2 += v1;
                v1 = Long.rotateLeft(v1, 17) ^ v2;
                v3 = Long.rotateLeft(v3, 21) ^ v0;
                v2 = Long.rotateLeft(v2, 32);
            }
            v0 ^= word;
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }

    /** The last word has the bytes that are left over, and the length in its top byte. */
    private static long wordAt(byte[] bytes, int at, int to, int length) {
        if (to - at >= Long.BYTES) {
            return (long) WORD.get(bytes, at);
        }
        long word = (long) length << (Long.SIZE - Byte.SIZE);
        if (bytes.length - at >= Long.BYTES) {
            return word | ((long) WORD.get(bytes, at) & ~(-1L << ((to - at) * Byte.SIZE)));
        }
        for (int next = at; next < to; next++) {
            word |= Byte.toUnsignedLong(bytes[next]) << ((next - at) * Byte.SIZE);
        }
        return word;
    }

    /** Leaves the secret out of logs. */
    @Override
    public String toString() {
        return "KeyHash";
    }
}
