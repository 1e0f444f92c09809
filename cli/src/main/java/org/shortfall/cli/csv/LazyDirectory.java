package org.shortfall.cli.csv;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.naming.Directory;

/** Fetches the instruments when first asked, which most files never do. Any thread may use it. */
public final class LazyDirectory implements Directory {
    private final Supplier<Directory> source;
    private volatile @Nullable Directory fetched;

    public LazyDirectory(Supplier<Directory> source) {
        this.source = source;
    }

    @Override
    public Directory at(long timeNs) {
        return new LazyDirectory(() -> all().at(timeNs));
    }

    @Override
    public @Nullable Instrument find(String name) {
        return all().find(name);
    }

    @Override
    public List<Instrument> contracts(long strike) {
        return all().contracts(strike);
    }

    @Override
    public List<Instrument> options(long strike, List<String> roots) {
        return all().options(strike, roots);
    }

    private Directory all() {
        Directory known = fetched;
        return known != null ? known : fetch();
    }

    private synchronized Directory fetch() {
        if (fetched == null) {
            fetched = source.get();
        }
        return fetched;
    }
}
