"""Names of the key and certificate files in a start-up kit."""

AUTHORITY_CERTIFICATE = "authority.pem"
AUTHORITY_KEY = "authority.key"
CERTIFICATE = "certificate.pem"
PRIVATE_KEY = "private.key"
REQUEST = "request.pem"
SIGNING_KEY = "signing.key"
VERIFICATION_KEY = "signing.pem"
