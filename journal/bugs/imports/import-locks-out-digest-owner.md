# An imported digest of SHA-256 locked its owner out

Found by the customer's list: `import_locks_out_digest_owner`.

## How it showed
After the import the owner got `NoAuth`, and there is no super user to mend the ACL.

## Cause
Logins are hashed with SHA-1 only, and the importer took a hash of any length.

## Fix
The importer refuses a hash as long as those of MD5, SHA-2 or SHA-3. Replicas do not check that, so old entries replay as they did.

## Tests
The script.
