package org.shortfall.harness.results;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.ArrayList;
import java.util.List;

/** How many things were wrong, and the first few in words. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class Wrongs {
    private static final int MAX_EXAMPLES = 10;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public void add(String what) {
        count++;
        keep(what);
    }

    public void addAll(Wrongs other) {
        count += other.count;
        other.examples.forEach(this::keep);
    }

    public long count() {
        return count;
    }

    public List<String> examples() {
        return List.copyOf(examples);
    }

    private void keep(String what) {
        if (examples.size() < MAX_EXAMPLES) {
            examples.add(what);
        }
    }
}
