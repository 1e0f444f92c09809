package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.Semaphore;

/** The heap that all of a gateway's calls may take for their bodies, and for the rows that are read from them. */
final class BodyRoom {
    private static final int SHARE_OF_HEAP = 8;

    private final int sizeBytes;
    private final Semaphore free;

    BodyRoom(long heapBytes) {
        sizeBytes = (int) Math.min(heapBytes / SHARE_OF_HEAP, 1 << 30);
        free = new Semaphore(sizeBytes);
    }

    /** One call's part. Its uses must not overlap. */
    final class Share {
        private int heldBytes;

        void take(int bytes) {
            if (bytes > sizeBytes - heldBytes) {
                throw new HttpFailure(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                        "this call needs more than an eighth of the node's heap: send it in parts");
            }
            if (!free.tryAcquire(bytes)) {
                throw HttpFailure.busy("this node has no room for another request's body, and took none of it");
            }
            heldBytes += bytes;
        }

        void release() {
            giveBack(heldBytes);
        }

        void giveBack(int bytes) {
            if (bytes > 0) {
                free.release(bytes);
                heldBytes -= bytes;
            }
        }
    }
}
