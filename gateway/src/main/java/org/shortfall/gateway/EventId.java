package org.shortfall.gateway;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.shortfall.client.StreamCursor;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.InvalidInputException;

/**
 * A place between two server-sent events. The client's cursor moves an epoch at a time, but an epoch makes an event for
 * each account, so this also counts how many of a shard's next changes have been sent. They are the same at every site.
 */
final class EventId {
    private static final Pattern PARTIAL = Pattern.compile("(\\d{1,9})_(\\d{1,9})");

    private final Map<Integer, Integer> sentByShard = new TreeMap<>();
    private StreamCursor cursor;

    /** An epoch may have thousands of events, each of whose ids begins with this. */
    private String cursorText;

    EventId(StreamCursor cursor) {
        this.cursor = cursor;
        cursorText = cursor.toString();
    }

    static EventId parse(ClusterConfig cluster, String text) {
        String[] parts = text.split("\\.", -1);
        EventId id = new EventId(StreamCursor.parse(cluster, parts[0]));
        for (int i = 1; i < parts.length; i++) {
            Matcher partial = PARTIAL.matcher(parts[i]);
            if (!partial.matches()) {
                throw new InvalidInputException("the event id is malformed: pass it on exactly as it was given");
            }
            id.sentByShard.put(Integer.valueOf(partial.group(1)), Integer.valueOf(partial.group(2)));
        }
        return id;
    }

    StreamCursor cursor() {
        return cursor;
    }

    int changesSent(int shard) {
        return sentByShard.getOrDefault(shard, 0);
    }

    void sentOneMore(int shard) {
        sentByShard.merge(shard, 1, Integer::sum);
    }

    /** The shard has nothing half sent any more. */
    void finished(int shard, StreamCursor next) {
        sentByShard.remove(shard);
        moveTo(next);
    }

    void moveTo(StreamCursor next) {
        cursor = next;
        cursorText = next.toString();
    }

    /** The text that {@link #parse} reads. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(cursorText);
        sentByShard.forEach(
                (shard, sent) -> text.append('.').append(shard).append('_').append(sent));
        return text.toString();
    }
}
