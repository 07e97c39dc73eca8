"""What programs call: a connection to one site, and the requests on it."""
