/** Spaces the retries of one download, and ends them when its time is spent. */
export declare class RetryBudget {
    #private;
    readonly budgetMs: number;
    constructor(budgetMs: number);
    /** Starts a new budget at the next failure. */
    renew(): void;
    /** Waits until the next attempt is due, or throws `error` if there must be none. */
    waitForRetry(error: unknown, signal?: AbortSignal): Promise<void>;
}
