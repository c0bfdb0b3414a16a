package mutation

// ShareAdvisoryLocks grants an advisory lock regardless of its other holders.
const ShareAdvisoryLocks Mutation = "share-advisory-locks"
