package org.shortfall.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends a {@link SourceGap} for all of its accounts.
 *
 * @param except for a recovery, the instruments in which the shards may still differ, as they may in their options. Each flags its holders until it is confirmed
 * @param statedAtNs when the operator saw the gap. It ends none that has opened or grown since. Zero means the start of the call
 */
public record GapDismissal(
        String gap,
        String operator,
        String reason,
        @Added(since = Version.V7) @Nullable List<String> except,
        @Added(since = Version.V8) long statedAtNs)
        implements Input.ForEveryShard {
    /** The gap that a recovery leaves. */
    public static final String RECOVERY = "recovery";

    private static final int MOST_EXCEPTED = 1000;

    public GapDismissal {
        Limits.name("gap", gap);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
        except = except == null || except.isEmpty() ? null : List.copyOf(except);
        if (except != null) {
            if (!gap.equals(RECOVERY)) {
                throw new InvalidInputException("only the dismissal of a recovery can except instruments");
            }
            Limits.whole("the number of excepted instruments", except.size(), 1, MOST_EXCEPTED);
            except.forEach(name -> Limits.name("instrument", name));
        }
    }

    public GapDismissal(String gap, String operator, String reason) {
        this(gap, operator, reason, null);
    }

    public GapDismissal(String gap, String operator, String reason, @Nullable List<String> except) {
        this(gap, operator, reason, except, 0);
    }

    /** It is empty for any other kind of input. */
    public static Stream<String> exceptedBy(Input input) {
        return input instanceof GapDismissal dismissal && dismissal.except != null
                ? dismissal.except.stream()
                : Stream.empty();
    }

    public static boolean endsRecovery(Input input) {
        return input instanceof GapDismissal dismissal && dismissal.gap.equals(RECOVERY);
    }
}
