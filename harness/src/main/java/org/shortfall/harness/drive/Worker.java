package org.shortfall.harness.drive;

import java.util.List;
import org.shortfall.harness.results.Meter;

/** One job of a load process, with a thread to itself. */
interface Worker {
    /** Returns once its part of the run is over and any client of its own is closed. */
    void work();

    /** They are complete once {@link #work} has returned. Until then only their timelines may be read. */
    List<Meter> meters();
}
