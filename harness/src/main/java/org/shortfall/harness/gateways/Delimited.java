package org.shortfall.harness.gateways;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Reads a header's line or a FIX field. */
final class Delimited {
    private Delimited() {}

    /** Takes the delimiter too, and leaves it out. */
    static String next(InputStream in, char delimiter) throws IOException {
        StringBuilder text = new StringBuilder();
        for (int next = in.read(); next != delimiter; next = in.read()) {
            if (next < 0) {
                throw new EOFException();
            }
            text.append((char) next);
        }
        return text.toString();
    }
}
