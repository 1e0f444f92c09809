package org.shortfall.replica;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.protocol.Parcel;

/**
 * The experiment of one shared price journal. With the property {@code shortfall.priceShard}, that shard has no accounts
 * and journals the marks, and the others journal only references: "price epochs up to N apply here". This holds every
 * price epoch that the process has seen, without bound. Safe on any thread.
 */
public final class SharedPrices {
    public static final int PRICE_SHARD = Integer.getInteger("shortfall.priceShard", 0);
    private static final byte REFERENCE = 5;

    private final List<byte[]> epochs = new ArrayList<>();

    public static boolean isUsedBy(int shard) {
        return PRICE_SHARD != 0 && shard != PRICE_SHARD;
    }

    static byte[] reference(long number) {
        return ByteBuffer.allocate(9).put(REFERENCE).putLong(number).array();
    }

    /** The price epoch that a parcel refers to, or 0. */
    static long referredToBy(Parcel parcel) {
        ByteBuffer body = parcel.body();
        return body.get(body.position()) == REFERENCE ? body.getLong(body.position() + 1) : 0;
    }

    public synchronized long latest() {
        return epochs.size();
    }

    synchronized void add(long number, byte[] epoch) {
        if (number == epochs.size() + 1) {
            epochs.add(epoch);
            notifyAll();
        }
    }

    synchronized byte[] get(long number) {
        return epochs.get((int) number - 1);
    }

    public synchronized byte[] await(long number) throws InterruptedException {
        while (epochs.size() < number) {
            wait();
        }
        return get(number);
    }
}
