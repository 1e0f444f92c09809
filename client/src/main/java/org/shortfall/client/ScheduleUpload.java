package org.shortfall.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.shortfall.model.Input;
import org.shortfall.model.Schedule;

/** Sends a file's schedules in as few calls as fit. Nearly every file is then one call, so a failure's message holds for all of it. */
public final class ScheduleUpload {
    private ScheduleUpload() {}

    /** It blocks until each call has ended. */
    public static List<Ack> send(List<Schedule> schedules, Function<List<Input>, CompletableFuture<List<Ack>>> call) {
        List<Ack> acks = new ArrayList<>();
        while (acks.size() < schedules.size()) {
            int end = endOfBatch(schedules, acks.size());
            try {
                acks.addAll(call.apply(List.copyOf(schedules.subList(acks.size(), end)))
                        .join());
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof ShortfallException cause)) {
                    throw e;
                }
                ShortfallException failure = acks.isEmpty() ? cause : cause.despite("earlier schedules are saved");
                throw new CompletionException(
                        end == schedules.size()
                                ? failure
                                : failure.adding("Schedule %s and those after it were not sent: load the file again"
                                        .formatted(schedules.get(end).name())));
            }
        }
        return acks;
    }

    /** The longest schedule can fill a batch by itself. */
    private static int endOfBatch(List<Schedule> schedules, int first) {
        int end = first;
        for (int rows = 0; end < Math.min(schedules.size(), first + Batcher.MAX_RECORDS); end++) {
            rows += schedules.get(end).rows().size();
            if (rows > Schedule.MOST_ROWS) {
                break;
            }
        }
        return end;
    }
}
