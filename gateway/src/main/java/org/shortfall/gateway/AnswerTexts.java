package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;

/**
 * An event's answers as JSON, encoded once for all subscribers. Each subscriber takes an answer at another age, so the
 * text has a hole for that, and comes in two forms: within the limit of freshness, and past it. Safe on any thread.
 */
final class AnswerTexts {
    /** A quote inside a string is escaped, so no name can hold this. */
    private static final String BEFORE_AGE = ",\"price_age_ms\":";

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Text(byte[] json, int ageFrom, int ageTo) {
        static Text of(Answer answer) {
            byte[] json = Json.encode(answer);
            int from = new String(json, ISO_8859_1).indexOf(BEFORE_AGE) + BEFORE_AGE.length();
            return new Text(
                    json, from, from + Integer.toString(answer.priceAgeMs()).length());
        }
    }

    private final List<Answer> first;
    private final List<Answer> rest;
    private final AtomicReferenceArray<@Nullable Text> texts;
    private final Semaphore roomInBytes;
    private int keptBytes;

    /** The rows are those of both lists. A text for which there is no room is encoded again for each subscriber. */
    AnswerTexts(List<Answer> first, List<Answer> rest, Semaphore roomInBytes) {
        this.first = first;
        this.rest = rest;
        this.roomInBytes = roomInBytes;
        texts = new AtomicReferenceArray<>(2 * size());
    }

    int size() {
        return first.size() + rest.size();
    }

    Answer answer(int row) {
        return row < first.size() ? first.get(row) : rest.get(row - first.size());
    }

    /** It leaves out the closing brace, so that more fields may follow. */
    void writeOpen(int row, long waitedMs, OutputStream out) throws IOException {
        Answer answer = answer(row);
        long ageMs = Math.min(Answer.UNKNOWN_AGE, answer.priceAgeMs() + waitedMs);
        int slot = 2 * row + (ageMs > Limits.FRESH_MS ? 1 : 0);
        Text kept = texts.get(slot);
        Text text = kept != null ? kept : encode(slot, answer.agedBy(waitedMs));
        out.write(text.json, 0, text.ageFrom);
        out.write(Long.toString(ageMs).getBytes(ISO_8859_1));
        out.write(text.json, text.ageTo, text.json.length - text.ageTo - 1);
    }

    private synchronized Text encode(int slot, Answer aged) {
        Text text = texts.get(slot);
        if (text == null) {
            text = Text.of(aged);
            if (roomInBytes.tryAcquire(text.json.length)) {
                keptBytes += text.json.length;
                texts.set(slot, text);
            }
        }
        return text;
    }

    /** Gives back the room, once no subscriber will ask again. */
    synchronized void release() {
        roomInBytes.release(keptBytes);
        keptBytes = 0;
    }
}
