# A backup went to the store in the environment, and not to the one named

Found by the customer's list: `backup_goes_to_other_endpoint`.

## How it showed
With `AWS_ENDPOINT_URL_S3` set, `--endpoint` had no effect, and nothing said so.

## Cause
`object_store` has two settings for the endpoint. That variable sets the one that wins, and we set the other.

## Fix
`--endpoint` sets the one that wins.

## Test
`backup_goes_to_other_endpoint`, in `testing/defects/mended`.
