package org.shortfall.harness.results;

/** How a run's fills are identified, and by which interface they come. */
public enum FillRoute {
    NUMBERED("Fills are numbered, and come by the Java client."),
    TEXT("Fills have text ids, and come by the Java client."),
    HTTP("Fills have text ids. They and the ticks come by HTTP, and each answer is read once its fill is saved."),
    FIX("Fills have text ids, and come by six FIX sessions. Each answer is read once its fill is saved.");

    private final String description;

    FillRoute(String description) {
        this.description = description;
    }

    public String description() {
        return description;
    }
}
